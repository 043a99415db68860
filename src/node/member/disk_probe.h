// Notices a disk that hangs or has died. The journal does too, but only while someone writes.
#pragma once

#include <optional>

#include "base/scheduler.h"
#include "base/status.h"
#include "node/member/identity.h"

namespace upwell {

class DiskProbe {
 public:
  explicit DiskProbe(Disk& disk) : disk_(disk) {}

  Task<> Run(Duration period) {
    constexpr int kFailuresInARow = 4;
    for (int failures = 0;; co_await Sleep(period)) {
      began_ = Now();
      const Status read = co_await Read();
      began_.reset();
      failures = read.ok() ? 0 : std::min(failures + 1, kFailuresInARow);
      trouble_ = failures == kFailuresInARow ? read : Status();
    }
  }

  // Whether the disk can be read now.
  Task<Status> Read() {
    if (!file_) {
      UPWELL_CO_LET(opened, co_await disk_.Open(kIdentityFile));
      if (!file_) file_ = std::move(opened);
    }
    co_return (co_await file_->Read(0, Bytes::kDirectIoAlignment)).status();
  }

  // How long the probe under way has waited.
  Duration lag() const { return began_ ? Now() - *began_ : 0ns; }
  // Why the disk cannot be read, if the last few probes have all failed.
  const Status& trouble() const { return trouble_; }

 private:
  Disk& disk_;
  std::shared_ptr<File> file_;
  std::optional<MonotonicTime> began_;
  Status trouble_;
};

}  // namespace upwell
