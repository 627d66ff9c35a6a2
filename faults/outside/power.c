// Preloaded into a process, this notes how to undo every write, rename, creation and deletion under $POWER_DATA that has not been
// synced. The notes go to $POWER_NOTES, for power.py. Like stall.c, it holds up each sync while the file $STALL_WHILE exists.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PATH_BYTES = 1200, TRUNCATION = -1, AT_POSITION = -1 };

static pthread_mutex_t names = PTHREAD_MUTEX_INITIALIZER;

static int is_ours(const char *path) {
  const char *data = getenv("POWER_DATA");
  return data != NULL && strncmp(path, data, strlen(data)) == 0 && strchr("/", path[strlen(data)]) != NULL &&
         strstr(path, "/native") == NULL;
}

static int is_our_file(int file, struct stat *status, char *path) {
  char handle[32];
  if (fstat(file, status) != 0 || !(S_ISREG(status->st_mode) || S_ISDIR(status->st_mode))) {
    return 0;
  }
  snprintf(handle, sizeof handle, "/proc/self/fd/%d", file);
  ssize_t length = readlink(handle, path, PATH_BYTES - 1);
  path[length < 0 ? 0 : length] = 0;
  return is_ours(path);
}

static void note_path(char *path, const char *kind, long inode) {
  snprintf(path, PATH_BYTES, "%s/%s-%ld", getenv("POWER_NOTES"), kind, inode);
}

static void append(const char *kind, long inode, const void *bytes, size_t count) {
  char path[PATH_BYTES];
  note_path(path, kind, inode);
  int file = (int)syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (syscall(SYS_write, file, bytes, count) != (long)count) {
    abort();
  }
  close(file);
}

static void note_name(const char *what, const char *path, const char *target, long kept) {
  char line[3 * PATH_BYTES];
  append("names", 0, line, (size_t)snprintf(line, sizeof line, "%s\t%s\t%s\t%ld\n", what, path, target, kept));
}

// Keeps a file that is about to lose its name, and returns its inode.
static long keep(const char *path) {
  struct stat status;
  char kept[PATH_BYTES];
  if (lstat(path, &status) != 0 || !S_ISREG(status.st_mode)) {
    return 0;
  }
  note_path(kept, "kept", (long)status.st_ino);
  return link(path, kept) == 0 || errno == EEXIST ? (long)status.st_ino : 0;
}

static void before_change(int file, int64_t offset, int64_t count) {
  struct stat status;
  char path[PATH_BYTES];
  if (!is_our_file(file, &status, path)) {
    return;
  }
  if (offset == AT_POSITION) {
    offset = (fcntl(file, F_GETFL) & O_APPEND) ? status.st_size : lseek(file, 0, SEEK_CUR);
  }
  int64_t old = status.st_size < offset ? 0 : status.st_size - offset;
  old = count != TRUNCATION && old > count ? count : old;
  int64_t head[] = {offset, count, status.st_size, old};
  char *note = malloc(sizeof head + (size_t)old);
  snprintf(path, sizeof path, "/proc/self/fd/%d", file);
  int in = (int)syscall(SYS_openat, AT_FDCWD, path, O_RDONLY);
  if (note == NULL || pread(in, note + sizeof head, (size_t)old, offset) != old) {
    abort();
  }
  close(in);
  memcpy(note, head, sizeof head);
  append("undo", (long)status.st_ino, note, sizeof head + (size_t)old);
  free(note);
}

ssize_t write(int file, const void *bytes, size_t count) {
  before_change(file, AT_POSITION, (int64_t)count);
  return syscall(SYS_write, file, bytes, count);
}

ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
  before_change(file, offset, (int64_t)count);
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) { return pwrite(file, bytes, count, offset); }

int ftruncate(int file, off_t size) {
  before_change(file, size, TRUNCATION);
  return (int)syscall(SYS_ftruncate, file, size);
}

int ftruncate64(int file, off64_t size) { return ftruncate(file, size); }

int fsync(int file) {
  struct stat status;
  char path[PATH_BYTES];
  const char *sign = getenv("STALL_WHILE");
  while (sign != NULL && access(sign, F_OK) == 0) {
    usleep(5000);
  }
  if (!is_our_file(file, &status, path)) {
    return (int)syscall(SYS_fsync, file);
  }
  usleep((useconds_t)(random() % (strstr(path, ".segment") != NULL ? 3000 : 15000)));
  if (S_ISDIR(status.st_mode)) {
    pthread_mutex_lock(&names);
    note_name("sync", path, "", 0);
    pthread_mutex_unlock(&names);
  } else {
    note_path(path, "undo", (long)status.st_ino);
    syscall(SYS_unlinkat, AT_FDCWD, path, 0);
  }
  return 0;
}

int fdatasync(int file) { return fsync(file); }

static int unlocking(long result) {
  pthread_mutex_unlock(&names);
  return (int)result;
}

static int open_noting(const char *path, int flags, int mode) {
  if (is_ours(path) && (flags & O_CREAT) && access(path, F_OK) != 0) {
    pthread_mutex_lock(&names);
    note_name("new", path, "", 0);
    return unlocking(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
  }
  int truncates = is_ours(path) ? flags & O_TRUNC : 0;
  int file = (int)syscall(SYS_openat, AT_FDCWD, path, flags & ~truncates, mode);
  if (file >= 0 && truncates && ftruncate(file, 0) != 0) {
    abort();
  }
  return file;
}

int open(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  return open_noting(path, flags, mode);
}

int open64(const char *path, int flags, ...) __attribute__((alias("open")));

int mkdir(const char *path, mode_t mode) {
  pthread_mutex_lock(&names);
  if (is_ours(path) && strchr(path + strlen(getenv("POWER_DATA")), '/') != NULL && access(path, F_OK) != 0) {
    note_name("new", path, "", 0);
  }
  return unlocking(syscall(SYS_mkdirat, AT_FDCWD, path, mode));
}

int rename(const char *path, const char *target) {
  pthread_mutex_lock(&names);
  if (is_ours(path) && access(path, F_OK) == 0) {
    note_name("rename", path, target, keep(target));
  }
  return unlocking(syscall(SYS_renameat, AT_FDCWD, path, AT_FDCWD, target));
}

int unlink(const char *path) {
  pthread_mutex_lock(&names);
  if (is_ours(path) && access(path, F_OK) == 0) {
    note_name("unlink", path, "", keep(path));
  }
  return unlocking(syscall(SYS_unlinkat, AT_FDCWD, path, 0));
}
