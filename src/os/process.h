// Starts, finds and stops other processes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "upwell/result.h"

namespace upwell {

// In every `command` here, leading words of the form NAME=VALUE set variables, as in a shell.

// A named place for one process. The process holds a record lock on the place's file for as long
// as it lives, and the kernel says who holds it. So a reused pid or a zombie is never taken for it.
class Daemon {
 public:
  Daemon(const std::filesystem::path& cluster_dir, std::string name);

  const std::string& name() const { return name_; }
  std::optional<pid_t> pid() const;

  // Runs `command` in a session of its own, with its output added to the log. If `tied`, it is
  // killed when the calling thread ends.
  Status Start(const std::vector<std::string>& command, bool tied);
  // Whether this object started a process.
  bool started() const { return child_ != 0; }
  // Set once the process that this object started has ended: 0 if it succeeded.
  std::optional<int> ExitStatus();
  // Says that it ended, with the last lines of its log.
  Status Ended() const;

 private:
  std::string name_;
  std::filesystem::path lock_path_;
  std::filesystem::path log_path_;
  pid_t child_ = 0;
  std::optional<int> exit_status_;
};

// Sends SIGKILL to those that are running, and waits until they have ended.
Status Kill(const std::vector<Daemon>& daemons);

// Runs `command` to its end, and gives its standard output. A failure's message has both streams.
Result<std::string> RunProgram(const std::vector<std::string>& command);

// Turns this process into `command`. Returns only if it fails.
Status BecomeProgram(const std::vector<std::string>& command);

}  // namespace upwell
