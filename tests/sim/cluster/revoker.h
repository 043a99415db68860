// An admin who keeps adding and revoking users, and then tries their open connections.
#pragma once

#include "sim/cluster/testbed.h"

namespace upwell::sim {

// No fault cuts its host off, so it reaches the nodes that have not heard of a revocation.
class Revoker {
 public:
  explicit Revoker(Testbed& testbed);
  Revoker(const Revoker&) = delete;
  Revoker& operator=(const Revoker&) = delete;
  ~Revoker() { process_.Kill(); }

 private:
  Task<> Run();
  // Whether any node serves a request.
  Task<bool> IsServed(Caller& user);

  Testbed& testbed_;
  Process& process_;
};

}  // namespace upwell::sim
