package throng.net.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Headers of a bounded number. Their length bounds little: a line of 4 bytes takes 40 times it. */
final class BoundedHeaders extends DefaultHttpHeaders {
  static final int MAX_HEADERS = 100;

  static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new BoundedHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return new BoundedHeaders();
        }
      };

  @Override
  public HttpHeaders add(CharSequence name, Object value) {
    if (size() >= MAX_HEADERS) {
      throw new TooLongHttpHeaderException();
    }
    return super.add(name, value);
  }
}
