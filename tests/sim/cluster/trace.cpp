#include "sim/cluster/trace.h"

#include <fmt/ranges.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <cstdio>
#include <cstdlib>

#include "base/ids.h"
#include "log/records/records.pb.h"
#include "wire/envelope.h"

namespace upwell::sim {
namespace {

std::string DescribeRecord(const pb::Record& record) {
  switch (record.kind_case()) {
    case pb::Record::kChange: {
      const pb::Change& change = record.change();
      return fmt::format("change {:x}, began {}, {} edits, {} parts, shards {} on members {}",
                         change.id_high(), change.began(), change.edits_size(), change.parts_size(),
                         change.ack_shards(), change.ack_members());
    }
    case pb::Record::kFound:
      return "found";
    case pb::Record::kRegisterMember:
      return "register " + record.register_member().address();
    case pb::Record::kLead:
      return fmt::format("lead {}", record.lead());
    case pb::Record::kHorizon:
      return fmt::format("horizon {}", record.horizon());
    case pb::Record::kMove:
      return fmt::format("shard {} member {} {}, answering {}", record.move().shard(),
                         record.move().member(), pb::Role_Name(record.move().role()),
                         record.move().answers());
    case pb::Record::kExpel:
      return fmt::format("expel {}", record.expel());
    case pb::Record::kGone:
      return fmt::format("gone {}", record.gone());
    case pb::Record::kHomes:
      return fmt::format("homes of {}: {}, {} and {}; copies {}", record.homes().shards(),
                         record.homes().owners(), record.homes().seconds(), record.homes().thirds(),
                         record.homes().copies());
    case pb::Record::kDrain:
      return fmt::format("drain node {}, done {}", record.drain().node(), record.drain().done());
    case pb::Record::kQuarantine:
      return fmt::format("quarantine of node {}: {:?}", record.quarantine().node(),
                         record.quarantine().reason());
    case pb::Record::kKernelRuns:
      return fmt::format("the kernel of member {} runs", record.kernel_runs());
    case pb::Record::kCheckpoint:
      return "checkpoint";
    case pb::Record::kArchived:
      return fmt::format("shard {} archived through {}, on revision {}", record.archived().shard(),
                         record.archived().through(), record.archived().builds_on());
    case pb::Record::kRecoverable:
      return fmt::format("recoverable {}", record.recoverable());
    case pb::Record::kPulse:
      return fmt::format("pulse {} after {}", record.pulse().position(), record.pulse().follows());
    case pb::Record::kDamaged:
      return fmt::format("damaged: {} {} chunks",
                         pb::Losses::Action_Name(record.damaged().action()),
                         record.damaged().pieces_size());
    case pb::Record::kLosses: {
      std::string text = "losses: " + pb::Losses::Action_Name(record.losses().action());
      for (const pb::LostPiece& piece : record.losses().pieces()) {
        text += fmt::format("; step {} tile {} v{} part {} {}", piece.step(), piece.tile(),
                            piece.version(), piece.part(), piece.object());
      }
      return text;
    }
    default:
      return fmt::format("a record of kind {}", static_cast<int>(record.kind_case()));
  }
}

class Printer final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit Printer(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& line) override {
    fmt::print("{:11.6f} {:4} {}\n", Seconds(world_.now()), Process::Current().host(),
               line.payload);
  }
  void flush_() override { (void)std::fflush(stdout); }

  const World& world_;
};

// Holds nothing back.
bool TraceMessage(const SimNetwork::Delivery& delivery) {
  const Envelope envelope = *DecodeEnvelope(std::string(delivery.head));
  constexpr std::array kKinds{"hello", "call", "tell", "ping", "answer", "cancel"};
  Trace("from {}: {} {}, method {} {:?}", delivery.from.host(), kKinds.at(Raw(envelope.kind)),
        envelope.call, envelope.method, envelope.body.substr(0, 100));
  return false;
}

}  // namespace

Tracing::Tracing(World& world) : previous_(spdlog::default_logger()) {
  const char* level = std::getenv("UPWELL_SIM_TRACE");
  if (level != nullptr && level == std::string("2")) world.network().hold = TraceMessage;
  auto logger = std::make_shared<spdlog::logger>("simulation", std::make_shared<Printer>(world));
  logger->flush_on(spdlog::level::debug);
  logger->set_level(std::getenv("UPWELL_SIM_TRACE") != nullptr ? spdlog::level::debug
                                                               : spdlog::level::off);
  spdlog::set_default_logger(std::move(logger));
}

Tracing::~Tracing() { spdlog::set_default_logger(previous_); }

void TraceBatch(std::uint64_t number, const std::string& bytes) {
  pb::Batch batch;
  if (!spdlog::should_log(spdlog::level::info) || !batch.ParseFromString(bytes)) return;
  static std::uint64_t previous = 0;
  static std::uint64_t version = 0;
  // In a new log, and in a recovered one, batches and versions start from the same number.
  if (std::exchange(previous, number) != number - 1) version = number - 1;
  for (const pb::Record& record : batch.records()) {
    Trace("log {} v{}: {}", number, ++version, DescribeRecord(record));
  }
}

}  // namespace upwell::sim
