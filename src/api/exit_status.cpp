#include "api/exit_status.h"

#include <unistd.h>

#include <cstdlib>
#include <memory>

namespace upwell {
namespace {

struct ExitCheck {
  pid_t process;
  std::function<bool()> failed;
};

void RunExitCheck(int status, void* given) {
  const std::unique_ptr<ExitCheck> check(static_cast<ExitCheck*>(given));
  // glibc lets a handler call `exit`, and goes on with the remaining handlers.
  if (status == 0 && check->process == getpid() && check->failed()) std::exit(EXIT_FAILURE);
}

}  // namespace

void FailAtExitIf(std::function<bool()> failed) {
  on_exit(RunExitCheck, new ExitCheck{getpid(), std::move(failed)});
}

}  // namespace upwell
