package throng.protocol;

/** How a manifest stands to a server's history, which is all that its newest vouches for. */
public enum Ancestry {
  /** It is the newest, or comes before it. So does any that has expired. */
  INCLUDED,

  /** The server has another manifest for that epoch, or a gap. */
  CONFLICTING,

  /** It is later than the newest, or manifests in between are missing. */
  UNKNOWN
}
