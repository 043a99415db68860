// Asks panels of notaries, for the tasks of one runtime.
#pragma once

#include <map>

#include "base/scope.h"
#include "rpc/inquiry.h"
#include "runtime/runtime.h"

namespace upwell {

// Must outlive its calls.
class NotaryCaller {
 public:
  explicit NotaryCaller(Runtime& runtime) : runtime_(runtime) {}

  // The panel counts as silent until `Retry` has heard it.
  Task<std::shared_ptr<const Panel>> Find(pb::PanelCard card);

  // Gives up soon, and at once if the panel is silent. May be cancelled. It waits for a last seat
  // for about as long as the `other_way` would take.
  Task<Testimony> Ask(Question question, Duration other_way = {});

  // Gives a silent panel another chance, now and then, without waiting for it.
  void Retry(const std::shared_ptr<const Panel>& panel, Duration other_way = {});

  // Whether every seat answers soon enough to be of use to a read.
  Task<bool> Hears(pb::PanelCard card);

 private:
  struct Open {
    Inquiry inquiry;
    Signal answered = {};
  };

  Task<Testimony> Inquire(Question question, Duration patience, Duration grace);
  Task<> Try(std::shared_ptr<const Panel> panel, Duration grace);
  Task<> Listen();
  void Drain();

  Runtime& runtime_;
  Signal arrived_;
  std::unique_ptr<DatagramSocket> socket_;  // Null until it is needed.
  std::uint64_t nonce_ = 0;
  std::map<std::uint64_t, Open*> open_;  // By nonce.
  Scope tasks_;
};

}  // namespace upwell
