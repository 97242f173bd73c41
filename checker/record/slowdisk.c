/* A slow, hung or failing disk for one process (LD_PRELOAD), under the folder SLOWDISK_DIR.
 * The file SLOWDISK_CONTROL holds six ints, read at each call: for syncs, writes and reads in turn,
 * a delay in ms and an errno. A delay ends early when it is set back to 0. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { SYNC, WRITE, READ, FDS = 1 << 16 };
static volatile int *control;
static const char *dir;
static char on_disk[FDS];

__attribute__((constructor)) static void start(void) {
  int fd = syscall(SYS_openat, AT_FDCWD, getenv("SLOWDISK_CONTROL"), O_RDONLY);
  if (fd < 0) return;
  control = mmap(0, 6 * sizeof(int), PROT_READ, MAP_SHARED, fd, 0);
  syscall(SYS_close, fd);
  dir = getenv("SLOWDISK_DIR");
}

static int under(const char *path) { return dir && path && !strncmp(path, dir, strlen(dir)); }
static int ours(int fd) { return fd >= 0 && fd < FDS && on_disk[fd]; }

static int fails(int kind) {
  for (int ms = 0; ms < control[2 * kind]; ms += 5) usleep(5000);
  int error = control[2 * kind + 1];
  if (error) errno = error;
  return error;
}

#define REAL(name) ((__typeof__(&name))({ static void *f; f ? f : (f = dlsym(RTLD_NEXT, #name)); }))
#define WRAP(type, name, params, args, when, kind) \
  type name params { return (when) && fails(kind) ? -1 : REAL(name) args; }

WRAP(int, fsync, (int f), (f), ours(f), SYNC)
WRAP(int, fdatasync, (int f), (f), ours(f), SYNC)
WRAP(ssize_t, write, (int f, const void *b, size_t n), (f, b, n), ours(f), WRITE)
WRAP(ssize_t, writev, (int f, const struct iovec *v, int n), (f, v, n), ours(f), WRITE)
WRAP(ssize_t, pwrite64, (int f, const void *b, size_t n, off64_t o), (f, b, n, o), ours(f), WRITE)
WRAP(int, ftruncate64, (int f, off64_t n), (f, n), ours(f), WRITE)
WRAP(int, rename, (const char *a, const char *b), (a, b), under(a), WRITE)
WRAP(int, unlink, (const char *p), (p), under(p), WRITE)
WRAP(ssize_t, read, (int f, void *b, size_t n), (f, b, n), ours(f), READ)
WRAP(ssize_t, pread64, (int f, void *b, size_t n, off64_t o), (f, b, n, o), ours(f), READ)

int open64(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  if (under(path) && fails(flags & (O_WRONLY | O_RDWR) ? WRITE : READ)) return -1;
  int fd = REAL(open64)(path, flags, mode);
  if (fd >= 0 && fd < FDS) on_disk[fd] = under(path);
  return fd;
}

int close(int fd) {
  if (ours(fd)) on_disk[fd] = 0;
  return REAL(close)(fd);
}
