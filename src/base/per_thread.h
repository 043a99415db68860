// A value for each thread that can still be used while the process exits.
#pragma once

#include <pthread.h>

#include "base/check.h"

namespace upwell {

// `exit` destroys its thread's `thread_local`s before it runs the program's destructors and exit
// handlers, which may call Upwell. This value is freed only when its thread ends by itself.
// Each `Owner` has one of its own.
template <typename Value, typename Owner>
Value& PerThread() {
  static constinit thread_local Value* value = nullptr;
  if (value != nullptr) return *value;
  static const pthread_key_t key = [] {
    pthread_key_t made{};
    const auto forget = [](void* own) {
      value = nullptr;
      delete static_cast<Value*>(own);
    };
    const int error = pthread_key_create(&made, forget);
    UPWELL_CHECK(error == 0, "cannot make a key for threads: error {}", error);
    return made;
  }();
  value = new Value();
  pthread_setspecific(key, value);
  return *value;
}

}  // namespace upwell
