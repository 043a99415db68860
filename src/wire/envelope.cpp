#include "wire/envelope.h"

#include <boost/endian/buffers.hpp>
#include <cstring>
#include <utility>

#include "base/status.h"

namespace upwell {
namespace {

struct Trailer {
  boost::endian::little_uint64_buf_t call;
  boost::endian::little_uint16_buf_t method;
  Code code;
  Envelope::Kind kind;
  std::uint8_t version;  // Last, so that it is found whatever a later version puts before it.
};
// Only a call has it, between its body and its trailer.
using TimeLeft = boost::endian::little_uint32_buf_t;
static_assert(sizeof(TimeLeft) + sizeof(Trailer) == kEnvelopeBytes);

}  // namespace

std::string EncodeEnvelope(Envelope envelope) {
  Trailer trailer{.code = envelope.code, .kind = envelope.kind, .version = envelope.version};
  trailer.call = envelope.call;
  const bool answers = envelope.kind == Envelope::Kind::kAnswer;
  trailer.method = answers ? static_cast<std::uint16_t>(envelope.cause) : envelope.method;
  if (envelope.kind == Envelope::Kind::kCall) {
    const TimeLeft time_left(envelope.time_left_ms);
    envelope.body.append(reinterpret_cast<const char*>(&time_left), sizeof time_left);
  }
  envelope.body.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
  return std::move(envelope.body);
}

Result<Envelope> DecodeEnvelope(std::string head) {
  if (head.size() < sizeof(Trailer)) return Error(Code::kInvalidArgument, "truncated message");
  Trailer trailer{};
  std::size_t body_bytes = head.size() - sizeof trailer;
  std::memcpy(&trailer, head.data() + body_bytes, sizeof trailer);
  const bool overlong_cause = trailer.kind == Envelope::Kind::kAnswer &&
                              !std::in_range<std::underlying_type_t<Cause>>(trailer.method.value());
  if (trailer.kind > Envelope::Kind::kCancel || trailer.code > Code::kOtherCluster ||
      overlong_cause) {
    return Error(Code::kInvalidArgument, "malformed message");
  }
  TimeLeft time_left(0);
  if (trailer.kind == Envelope::Kind::kCall) {
    if (body_bytes < sizeof time_left) return Error(Code::kInvalidArgument, "truncated message");
    body_bytes -= sizeof time_left;
    std::memcpy(&time_left, head.data() + body_bytes, sizeof time_left);
  }
  head.resize(body_bytes);
  Envelope envelope{trailer.kind,    trailer.call.value(), trailer.method.value(), trailer.code,
                    std::move(head), time_left.value(),    trailer.version};
  if (envelope.kind == Envelope::Kind::kAnswer)
    envelope.cause = static_cast<Cause>(std::exchange(envelope.method, 0));
  return envelope;
}

}  // namespace upwell
