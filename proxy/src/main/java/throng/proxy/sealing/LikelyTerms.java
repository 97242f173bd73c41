package throng.proxy.sealing;

import java.util.List;
import throng.model.Parameters;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.shedding.LoadShedder;
import throng.proxy.wire.ProxyProtocol.Terms;

/** The terms that a sealer will most likely set for the next epoch, as far as one proxy knows. */
public record LikelyTerms(Parameters parameters, LedgerClient ledger, LoadShedder shedder) {
  public Terms of(long epoch) {
    return new EpochDraft(
            epoch, shedder.likelyAdmitted(epoch), parameters, ledger.catalog(), ledger.now())
        .fitting(List.of())
        .terms();
  }
}
