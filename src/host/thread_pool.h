// Threads for work that would hold up an event loop.
#pragma once

#include <semaphore.h>

#include <cstddef>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

namespace upwell {

// Starts a thread only when work finds none idle, up to a limit. Each keeps a stack and the
// allocator's cache, so those of a burst end when it is over. They take no signals. Thread-safe.
// Whoever submits bounds the queue.
class ThreadPool {
 public:
  // `name` shows in `top`, and has at most 15 characters.
  ThreadPool(const char* name, std::size_t max_threads);
  // Waits for the work that is running, and drops the rest.
  ~ThreadPool();

  // If the process may have no more threads, those that exist do the work, or else the caller.
  void Submit(std::function<void()> work);

 private:
  void TryToStartThread();
  void Work(std::list<std::thread>::iterator self);

  const char* name_;
  const std::size_t max_threads_;
  std::mutex mutex_;
  // Counts the queue. Signalling glibc's condition variable can block until the threads that it
  // woke earlier have run, which held the loop for tens of milliseconds.
  sem_t waiting_work_{};
  std::deque<std::function<void()>> queue_;
  std::list<std::thread> threads_;
  std::size_t idle_ = 0;
  bool stopping_ = false;
};

}  // namespace upwell
