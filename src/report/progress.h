// One line on the terminal that says how far a long command has come.
#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>

namespace upwell {

// Writes to standard error, and only if that is a terminal. Clears its line when destroyed.
class Progress {
 public:
  Progress();
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress() { Clear(); }

  void Show(std::string_view text) const;
  void Show(std::string_view phase, std::int64_t done, std::int64_t total) const;
  void Clear() const;

 private:
  bool on_terminal_;
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
};

}  // namespace upwell
