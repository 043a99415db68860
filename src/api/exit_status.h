// Keeps a program that lost a write, and never asked, from ending as a success.
#pragma once

#include <functional>

namespace upwell {

// If the process is about to exit with 0, calls `failed`, and exits with 1 if that says so. Other
// exit handlers still run, so files are flushed. A forked child does not inherit it.
void FailAtExitIf(std::function<bool()> failed);

}  // namespace upwell
