package throng.storage.store;

/** Something was sent that differs from what is already decided. It should never happen. */
public final class ConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConflictException(String what) {
    super("refused " + what + ", which contradicts what was already published");
  }
}
