package throng.net.tls;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.model.PublisherKeys;
import throng.model.PublisherKeys.Retired;
import throng.model.Signed;
import throng.net.DurableFiles;

/** A folder's {@link PublisherKeys}: a PEM block for the current key, and one for each retired. */
public final class PublisherFile {
  private static final String RETIRED_KEY = "THRONG RETIRED KEY";

  private PublisherFile() {}

  public static PublisherKeys read(Path folder) throws IOException {
    Path file = folder.resolve(Credentials.PUBLISHER_FILE);
    Pem pem = new Pem(file);
    try {
      List<Retired> retired = new ArrayList<>();
      for (byte[] block : pem.anyBlocks(RETIRED_KEY)) {
        Input in = new Input(block);
        retired.add(new Retired(key(in.bytes()), in.signed(), in.unsigned()));
      }
      return new PublisherKeys(key(pem.blocks(Pem.PUBLIC_KEY).get(0)), retired);
    } catch (GeneralSecurityException | FormatException e) {
      throw new IOException(file + " has no " + Signed.ALGORITHM + " public key", e);
    }
  }

  static void write(Path folder, PublisherKeys keys) throws IOException {
    byte[] text = Pem.encode(Pem.PUBLIC_KEY, keys.current().getEncoded());
    for (Retired old : keys.retired()) {
      Output out = new Output().bytes(old.key().getEncoded());
      out.signed(old.lastEpoch()).unsigned(old.lastCatalog());
      text = Bytes.concat(text, Pem.encode(RETIRED_KEY, out.toByteArray()));
    }
    DurableFiles.write(folder.resolve(Credentials.PUBLISHER_FILE), text);
  }

  private static PublicKey key(byte[] encoded) throws GeneralSecurityException {
    return KeyFactory.getInstance(Signed.ALGORITHM).generatePublic(new X509EncodedKeySpec(encoded));
  }
}
