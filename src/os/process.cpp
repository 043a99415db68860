#include "os/process.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <deque>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/status.h"
#include "base/time.h"
#include "host/posix.h"

namespace upwell {
namespace {

constexpr Duration kKillTimeout = 60s;
constexpr std::size_t kLogLinesShown = 5;
// A daemon keeps only its stdio and its lock. A pipe above them reports a failed start.
constexpr int kLockFd = 3;
constexpr int kReportFd = 4;

struct Pipe {
  Fd from;
  Fd to;
};

Result<Pipe> MakePipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return SystemError(Code::kIoError, "make a pipe");
  return Pipe{Fd(ends[0]), Fd(ends[1])};
}

std::vector<char*> Pointers(const std::vector<std::string>& words) {
  std::vector<char*> pointers;
  for (const std::string& word : words) pointers.push_back(const_cast<char*>(word.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// A command's words, split into the program's arguments and its whole environment.
struct Invocation {
  explicit Invocation(const std::vector<std::string>& command) {
    const auto program = std::ranges::find_if(
        command, [](const std::string& word) { return word.find('=') >= word.find('/'); });
    words.assign(program, command.end());
    environment.assign(command.begin(), program);
    for (char** entry = environ; *entry != nullptr; ++entry) {
      const std::string_view text = *entry;
      const auto overrides = [&](const std::string& word) {
        return word.starts_with(text.substr(0, text.find('=') + 1));
      };
      // etcd reads its own variables, which would clash with its flags.
      if (!text.starts_with("ETCD_") && std::none_of(command.begin(), program, overrides)) {
        environment.emplace_back(text);
      }
    }
  }

  Status CannotRun() const { return SystemError(Code::kIoError, "run", words.front()); }

  std::vector<std::string> words;
  std::vector<std::string> environment;
};

// Those that a child of this process would inherit. The kernels of RHEL 8 lack close_range.
std::vector<int> OpenDescriptors() {
  std::vector<int> open;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    open.push_back(std::stoi(entry.path().filename()));
  }
  return open;
}

std::string ReadToEnd(const Fd& file) {
  const int fd = file.get();
  std::string text;
  std::array<char, 4096> buffer;
  for (ssize_t size; (size = TEMP_FAILURE_RETRY(read(fd, buffer.data(), buffer.size()))) > 0;) {
    text.append(buffer.data(), size);
  }
  return text;
}

std::string ReadToEnd(Pipe pipe) {
  pipe.to = Fd();
  return ReadToEnd(pipe.from);
}

// Forks, and in the child calls `prepare`, which may only make system calls and gives whether
// they worked, and then runs `command`.
template <typename Prepare>
Result<pid_t> Spawn(const std::vector<std::string>& command, Prepare prepare) {
  const Invocation invocation(command);
  const std::vector<char*> argv = Pointers(invocation.words);
  const std::vector<char*> envp = Pointers(invocation.environment);
  UPWELL_LET(report, MakePipe());
  const pid_t child = fork();
  if (child == 0) {
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    const int report_fd = fcntl(report.to.get(), F_DUPFD_CLOEXEC, kReportFd);
    if (prepare(report_fd)) execvpe(argv.front(), argv.data(), envp.data());
    const char error = static_cast<char>(errno);
    _exit(write(report_fd, &error, 1) == 1 ? 127 : 126);
  }
  if (child > 0) {
    const std::string error = ReadToEnd(std::move(report));
    if (error.empty()) return child;
    waitpid(child, nullptr, 0);
    errno = static_cast<unsigned char>(error.front());
  }
  return invocation.CannotRun();
}

bool OpenAs(int fd, const char* path, int flags) {
  const int opened = open(path, flags, 0600);
  return opened == fd || (opened >= 0 && dup2(opened, fd) == fd && close(opened) == 0);
}

// In the lock's file. A full disk must not keep a daemon from starting.
bool NoteOwnPid() {
  const pid_t own = getpid();
  return write(kLockFd, &own, sizeof own) >= 0 || errno == ENOSPC || errno == EDQUOT;
}

// Whether a thread of that process has begun to end, and is not yet a zombie. See proc_pid_stat(5).
bool IsEnding(pid_t pid) {
  constexpr unsigned kExitingFlag = 4;
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), gone);
       !gone && thread != std::filesystem::directory_iterator(); thread.increment(gone)) {
    std::string line;
    std::getline(std::ifstream(thread->path() / "stat"), line);
    std::istringstream fields(line.substr(line.rfind(')') + 1));
    char state = 0;
    std::int64_t flags = 0;
    fields >> state;
    for (int field = 4; field <= 9; ++field) fields >> flags;
    if (state != 'Z' && state != 'X' && (flags & kExitingFlag) != 0) return true;
  }
  return false;
}

template <typename Condition>
bool HoldsBy(std::chrono::steady_clock::time_point deadline, Condition holds) {
  for (; !holds(); std::this_thread::sleep_for(5ms)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  return true;
}

}  // namespace

Daemon::Daemon(const std::filesystem::path& cluster_dir, std::string name)
    : name_(std::move(name)),
      lock_path_(cluster_dir / "run" / (name_ + ".lock")),
      log_path_(cluster_dir / "logs" / (name_ + ".log")) {}

// A process that ends loses its lock first, and its ports and other files only later.
std::optional<pid_t> Daemon::pid() const {
  const auto file = OpenFile(lock_path_, O_RDONLY);
  struct flock lock = {.l_type = F_WRLCK};
  if (!file.ok() || fcntl(file->get(), F_GETLK, &lock) != 0) return {};
  if (lock.l_type != F_UNLCK) return lock.l_pid;
  pid_t last = 0;
  if (read(file->get(), &last, sizeof last) != sizeof last ||
      HoldsBy(std::chrono::steady_clock::now() + kKillTimeout, [&] { return !IsEnding(last); })) {
    return {};
  }
  return last;
}

Status Daemon::Start(const std::vector<std::string>& command, bool tied) {
  std::filesystem::create_directories(lock_path_.parent_path());
  std::filesystem::create_directories(log_path_.parent_path());
  const std::vector<int> inherited = OpenDescriptors();
  const auto child = Spawn(command, [&](int report_fd) {
    for (const int fd : inherited) {
      if (fd > kLockFd && fd != report_fd) close(fd);
    }
    close(kLockFd);
    struct flock lock = {.l_type = F_WRLCK};

    return setsid() >= 0 && prctl(PR_SET_PDEATHSIG, tied ? SIGKILL : 0) == 0 && chdir("/") == 0 &&
           OpenAs(STDIN_FILENO, "/dev/null", O_RDONLY) &&
           OpenAs(STDOUT_FILENO, log_path_.c_str(), O_WRONLY | O_CREAT | O_APPEND) &&
           dup2(STDOUT_FILENO, STDERR_FILENO) >= 0 &&
           OpenAs(kLockFd, lock_path_.c_str(), O_RDWR | O_CREAT) &&
           fcntl(kLockFd, F_SETLK, &lock) == 0 && NoteOwnPid();
  });
  UPWELL_TRY(child);
  child_ = *child;
  exit_status_.reset();
  return {};
}

std::optional<int> Daemon::ExitStatus() {
  int status = 0;
  if (started() && !exit_status_ && waitpid(child_, &status, WNOHANG) == child_) {
    exit_status_ = status;
  }
  return exit_status_;
}

Status Daemon::Ended() const {
  std::deque<std::string> last_lines;
  std::ifstream log(log_path_);
  for (std::string line; std::getline(log, line);) {
    // etcd's stack trace would hide its cause. Each call takes two lines, the second indented.
    if (line.empty() || line.starts_with("goroutine ")) continue;
    if (line.starts_with('\t') && !last_lines.empty()) {
      last_lines.pop_back();
      continue;
    }
    last_lines.push_back(line);
    if (last_lines.size() > kLogLinesShown) last_lines.pop_front();
  }
  return Error(Code::kUnavailable, "{} has stopped. {} ends:\n  {}", name_, log_path_.string(),
               fmt::join(last_lines, "\n  "));
}

Status Kill(const std::vector<Daemon>& daemons) {
  for (const Daemon& daemon : daemons) {
    const auto pid = daemon.pid();
    if (pid && *pid <= 0) {
      return Error(Code::kPermissionDenied, "{} runs in another container; stop it from there",
                   daemon.name());
    }
    if (pid && kill(*pid, SIGKILL) != 0 && errno != ESRCH) {
      return SystemError(Code::kPermissionDenied, "stop", daemon.name());
    }
  }
  const auto deadline = std::chrono::steady_clock::now() + kKillTimeout;
  for (const Daemon& daemon : daemons) {
    if (!HoldsBy(deadline, [&] { return !daemon.pid(); })) {
      return Error(Code::kTimedOut, "{} was killed but has not ended; its disk may be stuck",
                   daemon.name());
    }
  }
  return {};
}

Result<std::string> RunProgram(const std::vector<std::string>& command) {
  UPWELL_LET(output, MakePipe());
  const Fd errors(memfd_create("errors", MFD_CLOEXEC));  // Unlike a pipe, it never fills.
  if (!errors.valid()) return SystemError(Code::kIoError, "make a file in memory");
  UPWELL_LET(child, Spawn(command, [&](int /*report_fd*/) {
               return dup2(output.to.get(), STDOUT_FILENO) >= 0 &&
                      dup2(errors.get(), STDERR_FILENO) >= 0;
             }));
  std::string text = ReadToEnd(std::move(output));
  int status = 0;
  waitpid(child, &status, 0);
  if (status == 0) return text;
  lseek(errors.get(), 0, SEEK_SET);
  return Status(Code::kUnavailable, text + ReadToEnd(errors));
}

Status BecomeProgram(const std::vector<std::string>& command) {
  const Invocation invocation(command);
  execvpe(invocation.words.front().c_str(), Pointers(invocation.words).data(),
          Pointers(invocation.environment).data());
  return invocation.CannotRun();
}

}  // namespace upwell
