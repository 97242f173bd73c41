package throng.storage.common;

import throng.net.CallException;

/** The two ways in which a storage server refuses a call. */
public final class StorageErrors {
  private StorageErrors() {}

  public static CallException unavailable(String why) {
    return new CallException(CallException.Code.UNAVAILABLE, why);
  }

  public static CallException invalid(String why) {
    return new CallException(CallException.Code.INVALID, why);
  }
}
