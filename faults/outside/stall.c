// Preloaded into a process, this holds up each of its syncs while the file $STALL_WHILE exists.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int when_allowed(long call, int file) {
  const char *sign = getenv("STALL_WHILE");
  while (sign != NULL && access(sign, F_OK) == 0) {
    usleep(5000);
  }
  return (int)syscall(call, file);
}

int fsync(int file) { return when_allowed(SYS_fsync, file); }

int fdatasync(int file) { return when_allowed(SYS_fdatasync, file); }
