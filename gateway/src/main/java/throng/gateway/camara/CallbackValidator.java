package throng.gateway.camara;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.URISyntaxException;
import throng.gateway.question.Fields;

/** Refuses callbacks: a gateway never calls an address that a partner gives it. */
final class CallbackValidator {
  static final String SINK = "sink";
  static final String CREDENTIAL = "sinkCredential";

  private static final CamaraException.Code INVALID_CREDENTIAL =
      new CamaraException.Code(400, "INVALID_CREDENTIAL");
  private static final CamaraException.Code INVALID_TOKEN =
      new CamaraException.Code(400, "INVALID_TOKEN");

  private static final CamaraException.Code NO_JWT =
      new CamaraException.Code(422, "PRIVATE_KEY_JWT_NOT_CONFIGURED");

  private CallbackValidator() {}

  /** For a specification that knows this kind of credential. */
  static void refuseJwt(Fields fields) {
    JsonNode credential = fields.get(CREDENTIAL);
    if (credential != null
        && credential.path("credentialType").asText().equals("PRIVATE_KEY_JWT")) {
      throw NO_JWT.because(CREDENTIAL + ": there are no callbacks; leave it and the sink out");
    }
  }

  /** A malformed callback gets the code for what is wrong with it, and a good one the last. */
  static void refuse(
      Fields fields, CamaraException.Code invalidSink, CamaraException.Code unsupported) {
    JsonNode credential = fields.get(CREDENTIAL);
    if (credential != null) {
      if (!credential.path("credentialType").asText().equals("ACCESSTOKEN")) {
        throw INVALID_CREDENTIAL.because(CREDENTIAL + ".credentialType: must be ACCESSTOKEN");
      }
      if (!credential.path("accessTokenType").asText().equals("bearer")) {
        throw INVALID_TOKEN.because(CREDENTIAL + ".accessTokenType: must be bearer");
      }
    }
    JsonNode sink = fields.get(SINK);
    if (sink == null) {
      return;
    }
    if (!isHttps(sink.asText())) {
      throw invalidSink.because(SINK + ": is not an https URL");
    }
    throw unsupported.because(SINK + ": there are no callbacks; leave it out to get the answer");
  }

  private static boolean isHttps(String text) {
    try {
      URI uri = new URI(text);
      return "https".equals(uri.getScheme()) && uri.getAuthority() != null;
    } catch (URISyntaxException e) {
      return false;
    }
  }
}
