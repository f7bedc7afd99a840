// For LD_PRELOAD. Every read of a log segment beyond its first $SOUND_BYTES gives EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int fd, void *buffer, size_t count, off64_t at) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (at + count > atol(getenv("SOUND_BYTES")) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/log-")) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, buffer, count, at);
}
