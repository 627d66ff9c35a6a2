// Preloaded, it puts both of a process's clocks ahead by the seconds in the file SKIPPED, which holds one 64-bit number.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static const long none;
static const volatile long *skipped = &none;

__attribute__((constructor)) static void map(void) {
  skipped = mmap(NULL, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("SKIPPED"), O_RDONLY | O_CLOEXEC), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME) time->tv_sec += *skipped;
  return result;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
  static int (*real)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  return real(condition, mutex, &(struct timespec){until->tv_sec - *skipped, until->tv_nsec});
}
