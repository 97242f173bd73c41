package throng.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.storage.disk.StorageFiles;

/**
 * Finds the files that have been written since it last looked. The server puts a finished file in
 * place by renaming it, so one that is no older than the folder was at the start may have been
 * written since the last run: file times are coarse.
 */
public final class WriteTimes {
  private final Optional<FileTime> folderAtStart;
  private Map<StoredFile, FileTime> seen = Map.of();

  /** To be made before the server changes its folder. */
  public WriteTimes(Path folder) {
    folderAtStart = timeOf(folder);
  }

  /** It blocks, and is for one thread at a time. */
  List<StoredFile> written(List<StoredFile> files, StorageFiles folder) {
    Map<StoredFile, FileTime> now = new HashMap<>();
    List<StoredFile> written = new ArrayList<>();
    for (StoredFile file : files) {
      timeOf(file.path(folder))
          .ifPresent(
              time -> {
                now.put(file, time);
                if (seen.containsKey(file)
                    ? !time.equals(seen.get(file))
                    : folderAtStart.filter(start -> time.compareTo(start) >= 0).isPresent()) {
                  written.add(file);
                }
              });
    }
    seen = now;
    return written;
  }

  /** A file that is gone is the {@link FolderAudit}'s to find. */
  private static Optional<FileTime> timeOf(Path path) {
    try {
      return Optional.of(Files.getLastModifiedTime(path));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
