package throng.checker.fault;

import java.util.Locale;

/** The moments in an epoch's life at which faults are aimed. */
enum EpochStep {
  /** While its reports arrive. */
  TAKE,
  /** As its grace ends, and the holders are asked for it. */
  FREEZE,
  /** Between then and its first block, while it is cloaked and put in the ledger. */
  DECIDE,
  /** Just before a storage server gets its first block. */
  BLOCKS,
  /** Just before a storage server gets its manifest. */
  MANIFEST,
  /** Just before a majority has its manifest, when verdicts are due. */
  ANSWER;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
