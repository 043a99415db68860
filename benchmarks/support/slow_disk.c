// Preloaded into nodes, it makes their own files share one disk of a rate that can be changed while
// they run. Reads and writes join one queue, first come first served.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kNsPerS = 1000000000 };

static struct {
  _Atomic long rate_bytes_per_s, booked_until_ns, bytes;
}* control;

__attribute__((constructor)) static void MapControl(void) {
  const int file = open(getenv("SLOW_DISK"), O_RDWR | O_CLOEXEC);
  control = mmap(0, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}

static void AwaitDisk(int file, long size) {
  char link[40], path[1024] = {0};
  const long rate = control->rate_bytes_per_s;
  sprintf(link, "/proc/self/fd/%d", file);
  if (rate == 0 || readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, "/node-")) return;
  control->bytes += size;
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  const long now = time.tv_sec * kNsPerS + time.tv_nsec;
  long booked = control->booked_until_ns, end;
  do end = (booked > now ? booked : now) + size * kNsPerS / rate;
  while (!atomic_compare_exchange_weak(&control->booked_until_ns, &booked, end));
  time = (struct timespec){end / kNsPerS, end % kNsPerS};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, 0)) {
  }
}

ssize_t pread(int file, void* out, size_t size, off_t offset) {
  AwaitDisk(file, size);
  return pread64(file, out, size, offset);
}

ssize_t pwrite(int file, const void* data, size_t size, off_t offset) {
  AwaitDisk(file, size);
  return pwrite64(file, data, size, offset);
}
