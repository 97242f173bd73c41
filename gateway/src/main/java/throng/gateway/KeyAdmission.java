package throng.gateway;

import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Footprint;
import throng.gateway.question.Problem;
import throng.model.PartnerKey;
import throng.net.http.Admission;
import throng.net.http.Request;
import throng.net.http.Response;

/** Charges the memory of a partner's request, and of its unread answer, to the partner's key. */
record KeyAdmission(
    Function<Request, PartnerKey> authenticate, BiFunction<Request, Problem, Response> errors)
    implements Admission {

  @Override
  public @Nullable String client(Request head) {
    try {
      return authenticate.apply(head).hash();
    } catch (Problem unknown) {
      return null;
    }
  }

  @Override
  public long bytesFor(int bodyBytes) {
    return (long) bodyBytes + Footprint.OF_ANY_REQUEST;
  }

  @Override
  public Response refuse(Request head, int status, String detail) {
    return errors.apply(
        head,
        switch (status) {
          case 413 -> Problem.of(Problem.Kind.TOO_LARGE, detail);
          case 415 -> Problem.of(Problem.Kind.COMPRESSED, detail);
          case 429 -> Problem.overLimit(detail, 1);
          default -> Problem.unavailable(detail);
        });
  }
}
