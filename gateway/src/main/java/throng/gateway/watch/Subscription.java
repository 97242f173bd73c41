package throng.gateway.watch;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import throng.gateway.question.Terms;
import throng.gateway.question.Watch;
import throng.gateway.question.When;
import throng.index.geometry.ReferenceFrame;
import throng.index.zones.TimeZones;
import throng.net.http.Request;

/**
 * One request to watch.
 *
 * @param digest of its body, so that equal watches can share their events
 */
record Subscription(Request request, Watch watch, HashCode digest) {
  static Subscription read(ReferenceFrame frame, TimeZones zones, Request request) {
    return new Subscription(
        request,
        Watch.read(frame, zones, request.body()),
        Hashing.sha256().hashBytes(request.body()));
  }

  Terms terms() {
    return watch.batch().terms();
  }

  /** Asks for the newest epoch, as fresh as this watch needs it. */
  When newest() {
    return new When(null, null, terms().when().maxStalenessMillis());
  }
}
