// Preloaded, this runs the program that UPWELL_TEST_STEPS names before and after each call that the
// main thread makes in src/etcd/calls.cpp. Its argument is the line that is logged there. If it
// fails before a call, so does the call, which is then given no event loop.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static __thread int is_refused;

static void Step(const char* text, size_t size) {
  const int begins = memmem(text, size, "calling etcd: ", 14) != NULL;
  if ((!begins && !memmem(text, size, "called etcd: ", 13)) || gettid() != getpid()) return;
  if (is_refused) abort();  // The call was made after all.
  char* words[] = {getenv("UPWELL_TEST_STEPS"), strndupa(text, size), NULL};
  pid_t child = 0;
  int status = 0;
  if (posix_spawn(&child, words[0], NULL, NULL, words, environ) != 0) abort();
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  is_refused = begins && status != 0;
}

// spdlog writes with either of these, depending on how it was built.
#undef fwrite_unlocked
#define WATCH(name)                                                      \
  size_t name(const void* text, size_t size, size_t count, FILE* file) { \
    size_t (*real)(const void*, size_t, size_t, FILE*);                  \
    real = dlsym(RTLD_NEXT, #name);                                      \
    const size_t written = real(text, size, count, file);                \
    if (file == stderr) Step(text, size* count);                         \
    return written;                                                      \
  }
WATCH(fwrite)
WATCH(fwrite_unlocked)

int epoll_create1(int flags) {
  int (*real)(int) = dlsym(RTLD_NEXT, "epoll_create1");
  if (!is_refused) return real(flags);
  is_refused = 0;
  errno = EMFILE;
  return -1;
}
