#include "node/replica/notary.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/sabotage.h"
#include "base/status.h"
#include "log/apply/disturbance.h"
#include "log/state/panel.h"

namespace upwell {
namespace {

constexpr std::string_view kNamePrefix = "directory-";

// An empty file, whose name is drawn when the directory is first used.
Task<Result<FileEntry>> NameOf(Disk& disk, Runtime& runtime) {
  for (;;) {
    UPWELL_CO_LET(files, co_await disk.List());
    for (const FileEntry& file : files) {
      if (file.name.starts_with(kNamePrefix)) co_return file;
    }
    UPWELL_CO_TRY(co_await disk.Open(fmt::format("{}{:016x}", kNamePrefix, runtime.Random())));
  }
}

}  // namespace

Task<> Notary::Open(Disk& disk) {
  if (options_.release.level < Level::kRelease05) co_return;
  if (const auto name = co_await NameOf(disk, runtime_); name.ok()) {
    directory_ = Checksum(fmt::format("{} {} {}", name->name, options_.machine, options_.dir));
    home_ = Checksum(options_.address + options_.hardware, name->stamp);
    home_without_hardware_ = Checksum(options_.address, name->stamp);
  }
  auto serving = runtime_.datagrams().Serve(options_.listen, sizeof(NotaryDatagram),
                                            std::bind_front(&Notary::Respond, this));
  if (serving.ok()) {
    serving_ = *std::move(serving);
    // Its port for TCP would prove nothing, since a node that stops lets go of that one first.
    if (!options_.network_stack.empty())
      port_ = Checksum(
          fmt::format("{} {} {}", options_.network_stack, options_.machine, options_.listen));
  } else {
    spdlog::warn("this node will be no notary: {}", serving.status().message());
  }
}

// One that was given up for dead has missed the note of its panel's end, but finds it in the log.
Task<> Notary::Run() {
  for (;;) {
    co_await barriers_.passed().Wait();
    const std::scoped_lock lock(mutex_);
    if (!Sabotaged("overlook-new-panel"))
      marks_.Raise(kEveryArray, Sketch::Of(StepSpan::Whole()), Version{log_.state().panel.since()});
    // It looks for a pause now, so that a jump of long ago is not noticed only by a reader.
    if (!pauses_.HasPausedSince(barriers_.fresh_at(), Now()) && !log_.state().panel.dismissed())
      in_touch_at_ = barriers_.fresh_at();
  }
}

std::optional<pb::Notary> Notary::Offer() const {
  if (!serving_) return std::nullopt;
  pb::Notary offer;
  offer.set_token(token_);
  offer.set_port(port_);
  offer.set_directory(directory_);
  offer.set_home(home_);
  offer.set_beside_etcd(options_.beside_etcd);
  return offer;
}

std::uint64_t Notary::End() {
  serving_.reset();
  return token_;
}

pb::PanelCard Notary::MakeCard(const pb::Panel& panel) const {
  const LogState& state = log_.state();
  pb::PanelCard card;
  card.set_id(panel.id());
  std::vector<const pb::Notary*> seats(panel.seats().pointer_begin(), panel.seats().pointer_end());
  const int asked = std::min(panel.seats_size(), BenchSize(panel) + options_.limits.spare_notaries);
  for (std::size_t i = 0; std::cmp_less(i, asked); ++i) {
    if (panel.spares() > 0) std::swap(seats[i], seats[i + runtime_.Random() % (seats.size() - i)]);
    const pb::Notary& notary = *seats[i];
    auto& seat = card.seats_size() < BenchSize(panel) ? *card.add_seats() : *card.add_spares();
    seat.set_token(notary.token());
    seat.set_address(state.AddressOf(NodeId{notary.node()}));
  }
  card.set_key_id(runtime_.Random());
  card.set_key(keys_.KeyOf(card.key_id()));
  return card;
}

// The request names a notary that ran before now. If that held a lock which this process holds, it
// has ended. An address alone proves nothing: a paused machine may have lost it.
Answered<NoteMethod> Notary::Note(const pb::NoteRequest& request) {
  Answer<pb::NoteResponse> answer;
  if (request.to().token() == token_) {
    const std::scoped_lock lock(mutex_);
    for (const pb::NoteRequest::Chunks& noted : request.chunks()) {
      Sketch chunks = Sketch::Of({noted.start(), noted.stop()});
      std::ranges::copy(noted.tiles() | std::views::take(chunks.tiles.size()),
                        chunks.tiles.begin());
      marks_.Raise(ArrayId{noted.array()}, chunks, Version{request.mark()});
    }
  } else if ((port_ != 0 && request.to().port() == port_) || Sabotaged("succeed-by-address")) {
    answer.message.set_from(pb::NoteResponse::SUCCESSOR);
  } else if (directory_ != 0 && request.to().directory() == directory_) {
    answer.message.set_from(pb::NoteResponse::HEIR);
    const std::uint64_t home = request.to().home();
    answer.message.set_may_be_clone(home != 0 && home != home_ && home != home_without_hardware_);
  } else {
    co_return Error(Code::kWrongNode, "it was replaced, and what it replaced may still run");
  }
  co_return answer;
}

bool Notary::Respond(std::span<std::byte> bytes, MonotonicTime now) {
  NotaryDatagram datagram;
  std::ranges::copy(bytes, datagram.bytes().begin());
  const std::string key = keys_.KeyOf(datagram.key_id);
  if (datagram.is_answer() || !datagram.IsSealed(key)) return false;
  {
    const std::scoped_lock lock(mutex_);
    const bool has_faded =
        now >= in_touch_at_ + kNotaryFadesAfter || pauses_.HasPausedSince(in_touch_at_, now);
    if (has_faded && !Sabotaged("answer-out-of-touch")) return false;
    datagram.mark = marks_.Highest(datagram.array, datagram.chunks);
  }
  datagram.token = token_;
  datagram.Seal(key);
  std::ranges::copy(datagram.bytes(), bytes.begin());
  return true;
}

}  // namespace upwell
