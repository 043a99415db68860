// Making and passing on failures.
#pragma once

#include <fmt/format.h>

#include "upwell/result.h"

namespace upwell {

template <typename... Args>
Status Error(Code code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

}  // namespace upwell

// Leave the function, or the coroutine, with the failure in a Status or Result.
#define UPWELL_TRY(...) UPWELL_LEAVE_IF_FAILED(return, __VA_ARGS__)
#define UPWELL_CO_TRY(...) UPWELL_LEAVE_IF_FAILED(co_return, __VA_ARGS__)
#define UPWELL_LEAVE_IF_FAILED(leave, ...)                                       \
  do {                                                                           \
    if (const auto& tried_ = (__VA_ARGS__); !tried_.ok()) leave tried_.status(); \
  } while (false)

// The same for a Result, whose value `name` then refers to for the rest of the block.
#define UPWELL_LET(name, ...) UPWELL_VALUE_OR_LEAVE(return, name, __VA_ARGS__)
#define UPWELL_CO_LET(name, ...) UPWELL_VALUE_OR_LEAVE(co_return, name, __VA_ARGS__)
#define UPWELL_VALUE_OR_LEAVE(leave, name, ...)            \
  auto name##_result_ = (__VA_ARGS__);                     \
  if (!name##_result_.ok()) leave name##_result_.status(); \
  [[maybe_unused]] auto& name = *name##_result_
