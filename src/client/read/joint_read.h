// Reads boxes of many arrays, all at one version.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "client/cluster/client.h"
#include "client/cluster/reader.h"
#include "client/read/gather.h"
#include "client/read/one_run.h"
#include "client/read/read_buffer.h"

namespace upwell {

// Belongs to no runtime, so one client may fetch it ahead and another finish it.
class JointRead {
 public:
  // The boxes' cells go to `out`, one after another. It must outlive this.
  void Add(std::shared_ptr<Reader> reader, std::vector<Box> boxes, std::span<std::byte> out);

  // Fetches the cells before they are asked for. What fails is left to `Finish`.
  Task<> Guess(Client& client);

  // Makes the cells those of one version, and as fresh as a read that begins now. Each reader's
  // facts then have every restart that came before its cells.
  Task<Result<ReadInfo>> Finish(Client& client);

 private:
  struct Piece {
    std::shared_ptr<Reader> reader;
    std::vector<Box> boxes;
    std::span<std::byte> out;
    std::unique_ptr<Gather> gather = {};
    std::optional<ReadBuffer> buffer = {};

    void NewBuffer();
    Task<Status> Fill(Client& client, bool is_guess);
    Task<Status> FillAt(Client& client, Version at, const OneRun& run);
    Task<bool> IsCurrent(Client& client) const;
  };

  Task<bool> IsCurrent(Client& client);
  // Fails with kVersionGone if the pieces must be asked for again.
  Task<Status> Align(Client& client, const OneRun& run);

  std::deque<Piece> pieces_;
  bool was_guessed_ = false;
};

}  // namespace upwell
