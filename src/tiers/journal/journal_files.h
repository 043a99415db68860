// The names of the journal's files, and those that an earlier era of the cluster left.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "tiers/journal/journal.h"

namespace upwell {

std::string SegmentName(std::uint64_t salt);

struct SegmentFile {
  FileEntry entry;
  std::uint64_t salt = 0;
};

// Fails on a journal file of an unknown format.
Task<Result<std::vector<SegmentFile>>> ListSegments(Disk& disk);

// Renames the journal's files, so that no `Journal` uses or removes them. Safe to repeat.
Task<Status> SetJournalAside(Disk& disk);

// Those of the `wanted` pieces that are sound in what was set aside.
Task<Result<std::vector<Piece>>> ReadSetAside(Runtime& runtime, Disk& disk,
                                              std::set<PieceKey> wanted);

// The pieces in the journal, or else in all that was set aside, released ones too. Changes nothing.
Task<Result<std::vector<Journal::Found>>> InspectJournals(Runtime& runtime, Disk& disk,
                                                          bool set_aside);

}  // namespace upwell
