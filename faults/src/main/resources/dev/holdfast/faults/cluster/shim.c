/*
 * Preloaded into each process of a cluster under test, to give it a bad disk, a wrong clock and a
 * network that can be cut. Shim.java builds it and sets these:
 *
 *   SHIM_FOLDER       has a control file for each process, and a file for each port in use
 *   SHIM_ID           this process's number
 *   SHIM_DATA         its data folder
 *   SHIM_SWITCHBOARD  the port to which its connections to other processes are diverted
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { HEALTHY, STALLED, FAILING, FULL };

struct control {
  int64_t clock_offset_seconds, disk, failed_syncs;
};

static struct control at_rest;
static volatile struct control *control = &at_rest;
static const char *folder, *data;
static int id, switchboard;

/* Declares `real`: the function that this one stands in front of. */
#define REAL(name)              \
  static __typeof__(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

static int fail(int error) {
  errno = error;
  return -1;
}

__attribute__((constructor)) static void attach(void) {
  char path[PATH_MAX];
  folder = getenv("SHIM_FOLDER");
  data = getenv("SHIM_DATA");
  id = atoi(getenv("SHIM_ID"));
  switchboard = atoi(getenv("SHIM_SWITCHBOARD"));
  snprintf(path, sizeof path, "%s/control-%d", folder, id);
  int file = open(path, O_RDWR);
  control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (control == MAP_FAILED) abort();
  close(file);
}

/* The disk. */

static int is_data(int file) {
  char link[32], path[PATH_MAX];
  size_t length = strlen(data);
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path) > (ssize_t)length && !strncmp(path, data, length) &&
         path[length] == '/';
}

/* A sync fails once and then works again, which is what tempts a program to retry it. */
static int sync_fails(int file) {
  if (control->disk == HEALTHY || !is_data(file)) return 0;
  while (control->disk == STALLED) usleep(2000);
  if (!__sync_bool_compare_and_swap(&control->disk, FAILING, HEALTHY)) return 0;
  control->failed_syncs++;
  return 1;
}

/* Returns the error that a write meets, or 0. A full disk still lets a file be overwritten. */
static int write_error(int file, off_t offset, size_t count) {
  struct stat status;
  if (control->disk == HEALTHY || !is_data(file)) return 0;
  if (fcntl(file, F_GETFL) & O_DSYNC && sync_fails(file)) return EIO;
  if (offset < 0) offset = lseek(file, 0, SEEK_CUR);
  int grows = !fstat(file, &status) && offset + (off_t)count > status.st_size;
  return control->disk == FULL && grows ? ENOSPC : 0;
}

int fsync(int file) {
  REAL(fsync);
  return sync_fails(file) ? fail(EIO) : real(file);
}

int fdatasync(int file) {
  REAL(fdatasync);
  return sync_fails(file) ? fail(EIO) : real(file);
}

ssize_t write(int file, const void *bytes, size_t count) {
  REAL(write);
  int error = write_error(file, -1, count);
  return error ? fail(error) : real(file, bytes, count);
}

ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
  REAL(pwrite);
  int error = write_error(file, offset, count);
  return error ? fail(error) : real(file, bytes, count, offset);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
  return pwrite(file, bytes, count, offset);
}

/* The wall clock. The monotonic one is left alone, as it is when a real clock is set. */

int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime);
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)
    time->tv_sec += control->clock_offset_seconds;
  return result;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
  REAL(gettimeofday);
  int result = real(time, zone);
  time->tv_sec += control->clock_offset_seconds;
  return result;
}

/* The kernel keeps the true time, so a deadline by the wall clock must be moved back to it. */
int pthread_cond_timedwait(pthread_cond_t *restrict condition, pthread_mutex_t *restrict mutex,
                           const struct timespec *restrict deadline) {
  static __typeof__(pthread_cond_timedwait) *real;
  if (!real) real = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
  if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  struct timespec moved = *deadline;
  int by_wall_clock = moved.tv_sec > 1000000000;
  if (by_wall_clock) moved.tv_sec -= control->clock_offset_seconds;
  return real(condition, mutex, &moved);
}

/* The network. */

static int port_of(const struct sockaddr *address) {
  if (address->sa_family == AF_INET) return ntohs(((struct sockaddr_in *)address)->sin_port);
  if (address->sa_family == AF_INET6) return ntohs(((struct sockaddr_in6 *)address)->sin6_port);
  return 0;
}

static socklen_t make_address(struct sockaddr_storage *into, int family, uint32_t host, int port) {
  memset(into, 0, sizeof *into);
  host = htonl(host);
  if (family == AF_INET) {
    struct sockaddr_in *v4 = (struct sockaddr_in *)into;
    v4->sin_family = AF_INET;
    v4->sin_port = htons(port);
    v4->sin_addr.s_addr = host;
    return sizeof *v4;
  }
  struct sockaddr_in6 *v6 = (struct sockaddr_in6 *)into;
  v6->sin6_family = AF_INET6;
  v6->sin6_port = htons(port);
  memset(v6->sin6_addr.s6_addr + 10, 0xff, 2);
  memcpy(v6->sin6_addr.s6_addr + 12, &host, 4);
  return sizeof *v6;
}

/* Leaves a link from the port to this process, for callers and the switchboard to find. */
int bind(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
  REAL(bind);
  char path[PATH_MAX], owner[16];
  int port = port_of(address.__sockaddr__);
  snprintf(path, sizeof path, "%s/port-%d", folder, port);
  snprintf(owner, sizeof owner, "control-%d", id);
  if (port && symlink(owner, path) && errno != EEXIST) return -1;
  return real(socket, address, length);
}

/* Only a listener keeps a port from being bound again. */
static int is_listening(int port) {
  struct sockaddr_storage storage;
  const struct sockaddr *made = (struct sockaddr *)&storage;
  int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), yes = 1;
  setsockopt(probe, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  int taken = bind(probe, made, make_address(&storage, AF_INET, INADDR_LOOPBACK, port));
  close(probe);
  return taken;
}

/* Dials the switchboard instead, from the loopback address 127.(100 + id).(the port wanted). */
int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
  REAL(connect);
  char path[PATH_MAX];
  struct sockaddr_storage storage;
  const struct sockaddr *made = (struct sockaddr *)&storage;
  int port = port_of(address.__sockaddr__), family = address.__sockaddr__->sa_family;
  snprintf(path, sizeof path, "%s/port-%d", folder, port);
  if (access(path, F_OK)) return real(socket, address, length);
  /* The switchboard could only accept and close, which ZooKeeper takes far worse than a refusal. */
  if (!is_listening(port)) return fail(ECONNREFUSED);
  uint32_t source = 127u << 24 | (100 + id) << 16 | port;
  if (bind(socket, made, make_address(&storage, family, source, 0))) return -1;
  return real(socket, made, make_address(&storage, family, INADDR_LOOPBACK, switchboard));
}
