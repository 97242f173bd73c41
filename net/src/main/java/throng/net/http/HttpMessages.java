package throng.net.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;

/** Responses as Netty sends them, and those to requests that can't be read. */
final class HttpMessages {
  private HttpMessages() {}

  /** For a body whose length is not known yet. */
  static DefaultHttpResponse head(Response response, boolean keepAlive, boolean chunked) {
    FullHttpResponse whole = encode(response, keepAlive);
    DefaultHttpResponse head =
        new DefaultHttpResponse(
            whole.protocolVersion(),
            whole.status(),
            whole.headers().remove(HttpHeaderNames.CONTENT_LENGTH));
    HttpUtil.setTransferEncodingChunked(head, chunked);
    return head;
  }

  static FullHttpResponse encode(Response response, boolean keepAlive) {
    FullHttpResponse out =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body()));
    try {
      response.headers().forEach(out.headers()::set);
    } catch (IllegalArgumentException illegalHeader) {
      return encode(Routes.bug(illegalHeader), keepAlive);
    }
    out.headers()
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
        .set("x-content-type-options", "nosniff")
        .set(
            HttpHeaderNames.CONNECTION,
            keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    return out;
  }

  static Response tooLarge(Admission admission, Request head) {
    return admission.refuse(
        head, 413, "a body can have at most " + Request.MAX_BODY_BYTES + " bytes");
  }

  static Response tooManyStreams(Admission admission, Request head) {
    return admission
        .refuse(head, 503, "this server has no room for another stream; try another server")
        .withHeader("Retry-After", "10");
  }

  static Response malformed(Throwable cause) {
    if (cause instanceof TooLongHttpLineException) {
      return Response.problem(
          414, "the request line can have at most " + HttpServer.MAX_LINE_BYTES + " bytes");
    }
    if (cause instanceof TooLongHttpHeaderException) {
      return Response.problem(
          431,
          "there can be at most %d headers, of %d bytes in all"
              .formatted(BoundedHeaders.MAX_HEADERS, HttpServer.MAX_HEADER_BYTES));
    }
    return Response.problem(400, "this is not a well-formed HTTP/1.1 request");
  }
}
