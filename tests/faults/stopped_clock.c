// Preloaded, this hides some time from a process's CLOCK_BOOTTIME, as a hypervisor's pause does.
// The file that MISSED_TIME names has the hidden nanoseconds of each process id. See clocks.py.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

enum { kSecond = 1000000000 };

static const volatile int64_t* missed;

__attribute__((constructor)) static void MapTable(void) {
  const int file = open(getenv("MISSED_TIME"), O_RDONLY);
  missed = mmap(NULL, lseek(file, 0, SEEK_END), PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

static int64_t Missed(void) { return missed ? missed[getpid()] : 0; }

static void Shift(struct timespec* time, int64_t by) {
  const int64_t sum = time->tv_sec * kSecond + time->tv_nsec + by;
  *time = (struct timespec){sum / kSecond, sum % kSecond};
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  if (clock != CLOCK_BOOTTIME) return real(clock, time);
  int64_t before;
  do {  // A pause between the two readings would make the clock jump.
    before = Missed();
    real(clock, time);
  } while (before != Missed());
  Shift(time, -before);
  return 0;
}

int timerfd_settime(int timer, int flags, const struct itimerspec* wanted, struct itimerspec* old) {
  static int (*real)(int, int, const struct itimerspec*, struct itimerspec*);
  if (!real) real = dlsym(RTLD_NEXT, "timerfd_settime");
  struct itimerspec shifted = *wanted;
  if (flags & TFD_TIMER_ABSTIME) Shift(&shifted.it_value, Missed());
  return real(timer, flags, &shifted, old);
}
