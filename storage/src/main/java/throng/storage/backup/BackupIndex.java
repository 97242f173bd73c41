package throng.storage.backup;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.Digest;
import throng.model.Format;
import throng.model.Input;
import throng.model.ManifestId;
import throng.model.Output;
import throng.model.Signed;

/**
 * Says whose a backup is, and how far it is complete. Replacing this file is what turns one backup
 * into the next.
 *
 * @param cluster the digest of the publishing key
 * @param parameters the cluster's, as JSON
 * @param manifest the newest, or null until a first backup is complete
 * @param catalog null if the cluster has only the one that it was created with
 */
@SuppressWarnings("ArrayRecordComponent")
public record BackupIndex(
    Digest cluster,
    byte[] parameters,
    @Nullable Signed manifest,
    @Nullable Signed catalog,
    List<CheckedSpan> spans) {
  private static final Format FORMAT = new Format("backup index", "THBK", 1);

  /**
   * A span whose files were found to match their manifests. It only saves the next backup from
   * reading them; a restore reads everything.
   *
   * @param last its newest manifest
   * @param before the manifest with which the chain goes on, in an earlier span
   * @param stamp of the files' sizes and times of change
   */
  public record CheckedSpan(ManifestId last, ManifestId before, long stamp, long checkedMillis) {}

  byte[] encode() {
    Output out = new Output();
    cluster.write(out);
    out.bytes(parameters);
    write(manifest, out);
    write(catalog, out);
    out.unsigned(spans.size());
    for (CheckedSpan span : spans) {
      span.last.write(out);
      span.before.write(out);
      out.signed(span.stamp).signed(span.checkedMillis);
    }
    return FORMAT.wrap(out.toByteArray());
  }

  static BackupIndex decode(byte[] bytes) {
    return FORMAT.read(
        bytes,
        in -> new BackupIndex(Digest.read(in), in.bytes(), signed(in), signed(in), spans(in)));
  }

  private static void write(@Nullable Signed signed, Output out) {
    out.unsigned(signed == null ? 0 : 1);
    if (signed != null) {
      signed.write(out);
    }
  }

  private static @Nullable Signed signed(Input in) {
    return in.upTo(1) == 0 ? null : Signed.read(in);
  }

  private static List<CheckedSpan> spans(Input in) {
    List<CheckedSpan> spans = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      spans.add(
          new CheckedSpan(ManifestId.read(in), ManifestId.read(in), in.signed(), in.signed()));
    }
    return spans;
  }
}
