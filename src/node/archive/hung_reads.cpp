#include "node/archive/hung_reads.h"

namespace upwell {
namespace {

constexpr Duration kLateReadPoll = 250ms;
constexpr Duration kProbePause = 1s;
// A probe may take this many times as long as a look. An object that has answered one is left alone
// for as many times as long as that took, so one that is only slow can be read.
constexpr int kSlownessFactor = 4;

Status CutOff() { return {Code::kUnavailable, "the archive does not answer this node"}; }

}  // namespace

Task<Result<Bytes>> HungReads::Watch(std::string name, std::int64_t offset, Duration patience,
                                     Task<Result<Bytes>> read) {
  if (suspects_.contains(name)) wanted_.insert(name);
  UPWELL_CO_TRY(Check(name));
  // Those that queued behind a late one would each wait as long again.
  if (Now() < refusing_until_) co_return CutOff();
  Result<Bytes> answer = Bytes();
  Scope reading;
  reading.Spawn(Into(std::move(read), answer));
  for (Duration wait = patience; !co_await reading.Join(Now() + wait); wait = kLateReadPoll) {
    UPWELL_CO_TRY(Check(name));
    if (Now() < giving_up_until_) {
      refusing_until_ = giving_up_until_;
      co_return CutOff();
    }
    Suspect(name, offset, patience);
  }
  // A gateway reports an object that it has lost just as it does an outage.
  if (answer.code() == Code::kUnavailable) Suspect(name, offset, patience);
  co_return answer;
}

void HungReads::Suspect(const std::string& name, std::int64_t offset, Duration patience) {
  if (suspects_.try_emplace(name, kNever).second)
    examinations_.Spawn(Examine(name, offset, patience));
}

// A read may be late for its size, or by bad luck. A probe is a read of one byte.
Task<> HungReads::Examine(std::string name, std::int64_t offset, Duration patience) {
  const MonotonicTime began = Now();
  if ((co_await look_()).ok()) {
    const Future<bool> answered;
    Scope probes;
    // One that hangs may keep a thread for good, so they grow rarer. Only a new one would find a
    // file that has been replaced.
    for (Duration wait = patience + kSlownessFactor * (Now() - began);; wait *= 2) {
      probes.Spawn(Probe(name, offset, answered));
      if (co_await answered.Wait(Now() + wait)) break;
      // Its chunks may have been archived again, and a store need not answer for what is deleted.
      if (suspects_[name] != kNever && wanted_.erase(name) == 0) {
        if (const Result<bool> listed = co_await is_listed_(name); listed.ok() && !*listed) break;
      }
      if (suspects_[name] == kNever && (co_await look_()).ok() && !answered.ready())
        suspects_[name] = Now();
    }
    suspects_[name] = kNever;
    failing_.erase(name);
  }
  co_await Sleep(patience + kSlownessFactor * (Now() - began));
  suspects_.erase(name);
  wanted_.erase(name);
}

Task<> HungReads::Probe(std::string name, std::int64_t offset, Future<bool> answered) {
  for (;; co_await Sleep(kProbePause)) {
    const Code code = (co_await store_.Get(name, offset, 1)).code();
    // A store that keeps its index apart from its data still lists an object that it has lost.
    Result<bool> fails = code == Code::kUnavailable;
    if (code == Code::kNotFound) fails = co_await is_listed_(name);
    if (!fails.ok() || !*fails) break;
    failing_.insert(name);
  }
  answered.Set(true);
}

Status HungReads::Check(const std::string& name) const {
  const auto suspect = suspects_.find(name);
  if (suspect == suspects_.end() || suspect->second == kNever) return {};
  return Error(Code::kUnavailable, "the archive's object {} does not answer, although others do",
               name);
}

Task<> HungReads::AwaitVerdict(std::string name) const {
  while (suspects_.contains(name) && Check(name).ok()) co_await Sleep(kLateReadPoll);
}

Duration HungReads::longest_hang() const {
  MonotonicTime first = Now();
  for (const auto& [name, since] : suspects_) first = std::min(first, since);
  return Now() - first;
}

Status HungReads::trouble() const {
  for (const auto& [name, since] : suspects_) UPWELL_TRY(Check(name));
  return {};
}

}  // namespace upwell
