// Preloaded into nodes, it gives their archive a latency that can be changed while they run.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile struct {
  double usual_s, tail_share, tail_s;
  long requests;
}* control;

__attribute__((constructor)) static void MapControl(void) {
  const int file = open(getenv("SLOW_READS"), O_RDWR | O_CLOEXEC);
  control = mmap(0, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  srandom(getpid());
}

ssize_t pread(int file, void* out, size_t size, off_t offset) {
  char link[40], path[1024] = {0};
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/archive/shards/")) {
    __atomic_add_fetch(&control->requests, 1, __ATOMIC_RELAXED);
    usleep(1e6 * (random() < control->tail_share * RAND_MAX ? control->tail_s : control->usual_s));
  }
  return ((ssize_t(*)(int, void*, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(file, out, size,
                                                                            offset);
}
