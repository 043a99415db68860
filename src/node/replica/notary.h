// This node's notary, which tells readers whether anything has disturbed their cells.
#pragma once

#include <mutex>

#include "base/sabotage.h"
#include "node/common/options.h"
#include "node/replica/barriers.h"
#include "node/replica/log_view.h"
#include "node/replica/marks.h"
#include "node/replica/pause_watch.h"
#include "rpc/reply.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "wire/notary_datagram.h"
#include "wire/notary_messages.pb.h"
#include "wire/peer_methods.h"

namespace upwell {

using NoteMethod = PeerMethod<270, pb::NoteRequest, pb::NoteResponse>;

// A notary falls silent this long after its node last found, by a barrier, that the panel was not
// dismissed. It follows no setting, since other nodes and `recover` must outwait it.
inline constexpr Duration kNotaryFadesAfter = 5s;
// How long they wait, since its clock may run slow.
inline constexpr Duration kPanelFadesAfter = kNotaryFadesAfter * 11 / 10;

// Its marks are only in memory, so each start draws a new token. See docs/internals/protocol.md.
class Notary {
 public:
  Notary(const LogView& log, const NodeOptions& options, Runtime& runtime, Barriers& barriers)
      : log_(log), options_(options), runtime_(runtime), barriers_(barriers) {}

  // Call once the node has its directory and its port, and before it registers.
  Task<> Open(Disk& disk);
  Task<> Run();

  // What the node registers. Nothing if it cannot sit on a panel.
  std::optional<pb::Notary> Offer() const;
  // It never answers a reader again. Gives its token.
  std::uint64_t End();
  std::uint64_t token() const { return token_; }

  // With a new key, and with a bench and spares that are drawn at random. The seats must be of
  // nodes that the log knows.
  pb::PanelCard MakeCard(const pb::Panel& panel) const;

  Answered<NoteMethod> Note(const pb::NoteRequest& request);

 private:
  bool Respond(std::span<std::byte> bytes, MonotonicTime now);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Barriers& barriers_;
  const std::uint64_t token_ =
      (Sabotaged("keep-token") ? Checksum(options_.listen) : runtime_.Random()) | 1U;
  const NotaryKeys keys_{options_.peer_token};
  std::uint64_t port_ = 0;  // These three as in `pb::Notary`.
  std::uint64_t directory_ = 0;
  std::uint64_t home_ = 0;
  std::uint64_t home_without_hardware_ = 0;  // As a notary of 0.7.0 has it.

  std::mutex mutex_;  // For the next three.
  Marks marks_;
  MonotonicTime in_touch_at_ = MonotonicTime::min();  // When the panel was last not dismissed.
  PauseWatch pauses_{options_};

  std::shared_ptr<void> serving_;
};

}  // namespace upwell
