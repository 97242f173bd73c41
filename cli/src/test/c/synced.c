/*
 * Loaded with LD_PRELOAD, this copies each file or folder that a process syncs into the folder
 * $SYNCED_COPIES. VolatileDisk.java builds from those copies what a power cut would leave.
 *
 * A copy is named by its inode and birth time, since a sync goes with a file and not with its name.
 * A folder's copy has one line for each entry: "d" or "f", the name of its copy, and its own name.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

enum { ID_BYTES = 64 };

static long must(long result) {
  if (result < 0) {
    perror("synced.c");
    abort();
  }
  return result;
}

/* Returns 'd' or 'f', or 0 if the entry is gone. */
static char identify(int folder, const char *name, char id[ID_BYTES]) {
  struct statx about;
  if (statx(folder, name, AT_EMPTY_PATH, STATX_TYPE | STATX_INO | STATX_BTIME, &about) < 0) {
    return 0;
  }
  snprintf(id, ID_BYTES, "%llu-%lld-%u", about.stx_ino, about.stx_btime.tv_sec,
           about.stx_btime.tv_nsec);
  return S_ISDIR(about.stx_mode) ? 'd' : 'f';
}

static void list(int folder, int out) {
  DIR *entries = fdopendir(dup(folder));
  for (struct dirent *entry; (entry = readdir(entries));) {
    char id[ID_BYTES];
    char kind = identify(folder, entry->d_name, id);
    if (kind && strcmp(entry->d_name, ".") && strcmp(entry->d_name, "..")) {
      must(dprintf(out, "%c %s %s\n", kind, id, entry->d_name));
    }
  }
  closedir(entries);
}

int fsync(int fd) {
  char id[ID_BYTES], name[PATH_MAX];
  char kind = identify(fd, "", id);
  if (!kind) {
    return -1;
  }
  int copies = must(open(getenv("SYNCED_COPIES"), O_RDONLY | O_CLOEXEC));
  /* Otherwise the earlier of two syncs could end last. */
  snprintf(name, sizeof name, "%s.lock", id);
  int lock = must(openat(copies, name, O_CREAT | O_WRONLY | O_CLOEXEC, 0600));
  must(TEMP_FAILURE_RETRY(flock(lock, LOCK_EX)));
  /* The caller's descriptor may be for writing only. */
  snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
  int in = must(open(name, O_RDONLY | O_CLOEXEC));
  snprintf(name, sizeof name, "%s.new", id);
  int out = must(openat(copies, name, O_CREAT | O_TRUNC | O_WRONLY | O_CLOEXEC, 0600));
  if (kind == 'd') {
    list(in, out);
  } else {
    while (must(sendfile(out, in, NULL, INT_MAX)) > 0) {
    }
  }
  must(renameat(copies, name, copies, id));
  close(out);
  close(in);
  close(lock);
  close(copies);
  return 0;
}

int fdatasync(int fd) { return fsync(fd); }
