// What surrounds the body of every message. docs/internals/wire.md gives the layout.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/release.h"
#include "upwell/result.h"

namespace upwell {

inline constexpr std::size_t kEnvelopeBytes = 17;  // At most.

struct Envelope {
  enum class Kind : std::uint8_t {
    kHello,   // Opens a connection. The body is a `pb::Hello`.
    kCall,    // The body is a request.
    kTell,    // The same, but nobody awaits the answer.
    kPing,    // Asks for a sign of life.
    kAnswer,  // The body is a response or, with a failure's code, its message.
    kCancel,  // Nobody awaits the answer to this call any more.
  };

  Kind kind = Kind::kHello;
  std::uint64_t call = 0;  // Rises along a connection. An answer repeats it. Otherwise zero.
  std::uint16_t method = 0;
  Code code = Code::kOk;
  std::string body;
  // How much longer the caller of a call will wait for its answer. Zero: without end.
  std::uint32_t time_left_ms = 0;
  std::uint8_t version = WireVersions().newest;  // After the hello, the one that was agreed.
  Cause cause = Cause::kOther;  // Of an answer. It travels in the place of the method.
};

// The fields follow the body, so that neither of these has to move it. A hello and its answer
// must keep their layout in every version, or an old peer could not be told to upgrade.
std::string EncodeEnvelope(Envelope envelope);
Result<Envelope> DecodeEnvelope(std::string head);

}  // namespace upwell
