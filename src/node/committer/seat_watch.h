// Finds notaries that run, but whose answers are lost or late. One such slows every read.
#pragma once

#include <map>
#include <set>

#include "node/replica/freshness.h"
#include "rpc/notary_caller.h"

namespace upwell {

class SeatWatch {
 public:
  SeatWatch(const LogView& log, Runtime& runtime, const Notary& own, const Freshness& freshness)
      : log_(log), own_(own), freshness_(freshness), caller_(runtime) {}

  // Idle while another node is the committer, or this node's reads find nothing amiss.
  Task<> Run();

  // Their tokens. One leaves it once it has answered for a while.
  const std::set<std::uint64_t>& deaf() const { return deaf_; }

 private:
  Task<> AskEach();
  Task<bool> Hears(const pb::Notary& notary);

  const LogView& log_;
  const Notary& own_;
  const Freshness& freshness_;
  NotaryCaller caller_;
  std::set<std::uint64_t> deaf_;
  std::map<std::uint64_t, int> doubts_;  // By token: the rounds in a row that went against `deaf_`.
};

}  // namespace upwell
