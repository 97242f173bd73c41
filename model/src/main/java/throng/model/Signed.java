package throng.model;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An encoded manifest or catalog, with the proxies' signature. Ed25519 is deterministic, so every
 * proxy publishes the same bytes.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Signed(byte[] content, byte[] signature) {
  public static final String ALGORITHM = "Ed25519";

  /** These come from untrusted servers, and a decoder gives null for a field that is left out. */
  public Signed {
    Objects.requireNonNull(content);
    Objects.requireNonNull(signature);
  }

  public static Signed sign(byte[] content, PrivateKey key) {
    try {
      Signature signer = Signature.getInstance(ALGORITHM);
      signer.initSign(key);
      signer.update(content);
      return new Signed(content, signer.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("can't sign with the publishing key", e);
    }
  }

  public static Signed read(Input in) {
    return new Signed(in.bytes(), in.bytes());
  }

  public void write(Output out) {
    out.bytes(content).bytes(signature);
  }

  public boolean verify(PublicKey key) {
    try {
      Signature verifier = Signature.getInstance(ALGORITHM);
      verifier.initVerify(key);
      verifier.update(content);
      return verifier.verify(signature);
    } catch (SignatureException malformed) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("can't verify with the publishing key", e);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Signed signed
        && Arrays.equals(signature, signed.signature)
        && Arrays.equals(content, signed.content);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(signature);
  }
}
