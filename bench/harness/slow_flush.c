// Gives any dynamically linked server a slow disk, so that this database and its peers are
// measured on the same one.
//
//   cc -O2 -shared -fPIC slow_flush.c -o slow_flush.so -ldl
//   FLUSH_US=2000 LD_PRELOAD=$PWD/slow_flush.so some-server ...
//
// fsync, fdatasync and writes to O_SYNC or O_DSYNC files still happen, then take at least
// FLUSH_US microseconds in all. While the file named by FLUSH_STALL exists, none of them starts.
// That name with a dot and a process id after it stalls only that process.
// DISK_FULL names a file in the same way: while it exists, no pwrite can make a file longer.
// Flushes submitted through io_uring or raw system calls pass unseen.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { FDS = 1 << 20 };
static char writes_through[FDS];

#define REAL(name) \
  static __typeof__(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

static int is_raised(const char *flag) {
  if (!flag) return 0;
  char own[PATH_MAX];
  snprintf(own, sizeof own, "%s.%d", flag, getpid());
  return access(flag, F_OK) == 0 || access(own, F_OK) == 0;
}

static int has_room(int fd, off64_t end) {
  struct stat file;
  return !is_raised(getenv("DISK_FULL")) || fstat(fd, &file) != 0 || end <= file.st_size;
}

static struct timespec begin_flush(void) {
  const char *stall = getenv("FLUSH_STALL"), *floor_us = getenv("FLUSH_US");
  while (is_raised(stall)) usleep(1000);
  struct timespec end;
  clock_gettime(CLOCK_MONOTONIC, &end);
  long ns = end.tv_nsec + (floor_us ? atol(floor_us) : 2000) * 1000;
  return (struct timespec){end.tv_sec + ns / 1000000000, ns % 1000000000};
}

static long end_flush(struct timespec end, long result) {
  int saved = errno;
  prctl(PR_SET_TIMERSLACK, 1);
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) {}
  errno = saved;
  return result;
}

#define FLUSH(name) \
  int name(int fd) { \
    REAL(name); \
    struct timespec end = begin_flush(); \
    return end_flush(end, real(fd)); \
  }
FLUSH(fsync)
FLUSH(fdatasync)

#define WRITE(name, parameters, arguments, fits) \
  ssize_t name parameters { \
    REAL(name); \
    if (!(fits)) return errno = ENOSPC, -1; \
    if (fd < 0 || fd >= FDS || !writes_through[fd]) return real arguments; \
    struct timespec end = begin_flush(); \
    return end_flush(end, real arguments); \
  }
WRITE(write, (int fd, const void *data, size_t size), (fd, data, size), 1)
WRITE(writev, (int fd, const struct iovec *parts, int count), (fd, parts, count), 1)
WRITE(pwrite, (int fd, const void *data, size_t size, off_t at), (fd, data, size, at),
      has_room(fd, at + size))
WRITE(pwrite64, (int fd, const void *data, size_t size, off64_t at), (fd, data, size, at),
      has_room(fd, at + size))

#define OPEN(name) \
  int name(const char *path, int flags, ...) { \
    REAL(name); \
    va_list rest; \
    va_start(rest, flags); \
    int creates = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE; \
    int fd = real(path, flags, creates ? va_arg(rest, int) : 0); \
    va_end(rest); \
    if (fd >= 0 && fd < FDS) writes_through[fd] = (flags & O_DSYNC) != 0; \
    return fd; \
  }
OPEN(open)
OPEN(open64)

int close(int fd) {
  REAL(close);
  if (fd >= 0 && fd < FDS) writes_through[fd] = 0;
  return real(fd);
}
