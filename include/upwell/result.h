// Expected failures, returned as values.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace upwell {

// Codes are chosen by the caller's next step. Their numbers travel on the wire.
enum class Code : std::uint8_t {
  kOk = 0,
  kInvalidArgument = 1,    // Fix the request.
  kOutOfRange = 2,         // An index lies outside the array.
  kNotFound = 3,           // No such array, snapshot, file or object.
  kAlreadyExists = 4,      // Pick another name.
  kUnavailable = 5,        // Nothing changed. Try again later.
  kOutcomeUnknown = 6,     // The write may have committed. Read to find out.
  kDataLoss = 7,           // Stored bytes are damaged, and no good copy was found.
  kDropped = 8,            // The steps were freed by `drop`.
  kShapeChanged = 9,       // The shape is not the assumed one. Nothing changed.
  kLimitExceeded = 10,     // Past a stated limit. Nothing changed.
  kPermissionDenied = 11,  // Use other credentials.
  kTimedOut = 12,          // A wait ended without its event.
  kCancelled = 13,         // The caller gave up.
  kIoError = 14,           // A disk or the archive failed.
  kNoSpace = 15,           // A disk or the archive is full.

  // These stay inside Upwell. No public call returns them.
  kWrongNode = 16,     // Refresh the map, and ask another node.
  kVersionGone = 17,   // That state of the chunk cannot be had here. Start again from the newest.
  kOutdated = 18,      // The record had no effect. Build it again from the log's present state.
  kTrimmed = 19,       // Those batches are gone. Read the log again from its snapshot.
  kOtherCluster = 20,  // Another cluster answers at that address. Connect afresh.

  // Public again, since the numbers above are taken.
  kQuotaExceeded = 21,  // Free some of that name's room, or ask for more. Nothing changed.
};

std::string_view CodeName(Code code);

// What Upwell's own code needs to know of some failures, beyond their code.
enum class Cause : std::uint8_t {
  kOther = 0,
  // As a kernel closes a connection for a process that has ended, and a firewall never does.
  kClosedInOrder = 1,
  kRefused = 2,        // Nobody listens at the address.
  kSourceRefuses = 3,  // An attached file's store failed, whatever the file holds.
  kOtherCells = 4,     // An attached file has other cells than the node's first read found.
  kTicketUsed = 5,
  kNoAccess = 6,  // The system denies the node a file, which may well be whole.
};

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Code code, std::string message, Cause cause = Cause::kOther)
      : code_(code), cause_(cause), message_(std::move(message)) {}

  bool ok() const { return code_ == Code::kOk; }
  Code code() const { return code_; }
  Cause cause() const { return cause_; }
  const std::string& message() const { return message_; }
  const Status& status() const { return *this; }

 private:
  Code code_ = Code::kOk;
  Cause cause_ = Cause::kOther;
  std::string message_;
};

// A value, or the failure that prevented it. Dereferencing requires `ok()`.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : value_(std::move(value)) {}
  Result(Status failure) : status_(std::move(failure)) {}

  bool ok() const { return value_.has_value(); }
  Code code() const { return status_.code(); }
  const Status& status() const { return status_; }

  T& operator*() & { return value_.value(); }
  const T& operator*() const& { return value_.value(); }
  T&& operator*() && { return std::move(value_).value(); }
  T* operator->() { return &value_.value(); }
  const T* operator->() const { return &value_.value(); }

 private:
  std::optional<T> value_;
  Status status_;
};

}  // namespace upwell
