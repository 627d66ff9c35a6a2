// Preloaded into a process, this moves its clocks by the seconds in the file $LEAPS: two 64-bit
// numbers, for the monotonic clock and for the wall clock. Timed waits keep their lengths.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>

#define NEXT(name) \
  static __typeof__(name) *next; \
  next = next ? next : dlsym(RTLD_NEXT, #name)

static const long NONE[2];
static const volatile long *leaps = NONE;

__attribute__((constructor)) static void open_leaps(void) {
  leaps = mmap(NULL, sizeof NONE, PROT_READ, MAP_SHARED, open(getenv("LEAPS"), O_RDONLY), 0);
}

static long leap_of(const struct timespec *time) { return leaps[time->tv_sec > 1000000000]; }

static struct timespec truly(const struct timespec *time) {
  return (struct timespec){time->tv_sec - leap_of(time), time->tv_nsec};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  NEXT(clock_gettime);
  int result = next(clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC)) {
    time->tv_sec += leap_of(time);
  }
  return result;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
  NEXT(gettimeofday);
  int result = next(time, zone);
  time->tv_sec += leaps[1];
  return result;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *lock, const struct timespec *until) {
  NEXT(pthread_cond_timedwait);
  struct timespec time = truly(until);
  return next(condition, lock, &time);
}

int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *lock, clockid_t clock, const struct timespec *until) {
  NEXT(pthread_cond_clockwait);
  struct timespec time = truly(until);
  return next(condition, lock, clock, &time);
}

int sem_timedwait(sem_t *semaphore, const struct timespec *until) {
  NEXT(sem_timedwait);
  struct timespec time = truly(until);
  return next(semaphore, &time);
}
