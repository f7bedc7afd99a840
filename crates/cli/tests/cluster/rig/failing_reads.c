// For LD_PRELOAD. While the file $FAILING_READS exists, every read of the first world's snapshots gives EIO.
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
    if (access(getenv("FAILING_READS"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/snapshot-1-")) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, buffer, count, at);
}
