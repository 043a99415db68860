// Reads neighbouring ranges of an archive object in one request, when they are wanted together.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/scope.h"

namespace upwell {

class MergedReads {
 public:
  using Getter = std::function<Task<Result<Bytes>>(std::string, std::int64_t, std::int64_t)>;

  MergedReads(Getter get, Duration timeout) : get_(std::move(get)), timeout_(timeout) {}

  // As `Archive::Get`. It fails only as a request for that range alone would.
  Task<Result<Bytes>> Get(std::string object, std::int64_t offset, std::int64_t size_bytes);

 private:
  struct Wanted {
    std::int64_t offset = 0;
    std::int64_t size_bytes = 0;
    Future<std::optional<Bytes>> bytes = {};  // Nothing if it is to be read alone.
  };
  struct Object {
    std::vector<Wanted> waiting;
    int dispatches = 0;  // That have taken their ranges, and have yet to end.
  };

  Task<> Dispatch(std::string object, Duration delay);
  Task<> ReadRun(std::string object, std::vector<Wanted> run);

  const Getter get_;
  const Duration timeout_;
  std::map<std::string, Object> objects_;  // Those that are being read.
  Scope tasks_;
};

}  // namespace upwell
