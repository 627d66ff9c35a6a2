// Preloaded into a process, this holds up each read of the store's tables while the file $READS_STALL_WHILE exists.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_table(int file) {
  char link[32], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst") != NULL;
}

ssize_t pread(int file, void *into, size_t count, off_t at) {
  const char *sign = getenv("READS_STALL_WHILE");
  while (sign != NULL && access(sign, F_OK) == 0 && is_table(file)) {
    usleep(5000);
  }
  return syscall(SYS_pread64, file, into, count, at);
}

ssize_t pread64(int file, void *into, size_t count, off_t at) { return pread(file, into, count, at); }
