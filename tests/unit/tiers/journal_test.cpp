// Tests of the journal, on a simulated disk.
#include "tiers/journal/journal.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/limits.h"
#include "grid/compression.h"
#include "sim/runtime/disk.h"
#include "sim/runtime/world.h"
#include "tiers/journal/journal_files.h"
#include "tiers/journal/journal_frame.h"
#include "unit/tiers/test_data.h"

namespace upwell {
namespace {

// Keeps what was acknowledged and not released, and holds the journal to it.
class JournalRig {
 public:
  JournalRig(std::uint64_t seed, std::int64_t capacity) : world(seed), capacity_bytes(capacity) {
    Restart();
  }

  // A piece's number decides its cells.
  Task<> Append(std::vector<std::int64_t> sizes) {
    std::vector<Piece> pieces;
    const std::uint64_t first = next_;
    pieces.reserve(sizes.size());
    for (const std::int64_t size : sizes) {
      pieces.push_back({KeyOf(next_), Version{next_}, CellsOf(next_, size)});
      Piece& piece = pieces.back();
      const Bytes room = Bytes::Allocate(size);
      if (const std::size_t stored = CompressPiece(piece.cells.span(), room.mutable_data()))
        piece.cells = room.Slice(0, stored);
      if (SizeOf(piece.cells) < size) piece.plain_bytes = size;
      ++next_;
    }
    const Result<std::vector<JournalSlot>> slots = co_await journal->Append(std::move(pieces));
    if (!slots.ok()) co_return;
    for (std::size_t i = 0; i < sizes.size(); ++i) kept[first + i] = slots->at(i);
  }

  void Release(std::uint64_t number) { journal->Release(kept.extract(number).mapped()); }
  void ReleaseAll() {
    while (!kept.empty()) Release(kept.begin()->first);
  }

  Result<Bytes> Read(std::uint64_t number) {
    Result<Bytes> cells = world.Run(journal->Read(KeyOf(number), kept.at(number)));
    if (cells.ok()) EXPECT_TRUE(cells->text() == CellsOf(number, SizeOf(*cells)).text()) << number;
    return cells;
  }

  void Stop() {
    appends.Cancel();
    journal.reset();
  }

  // Keeps all that it finds. Gives how many of the pieces that it had kept are missing.
  std::size_t Restart() {
    journal.emplace(world.runtime(), disk, capacity_bytes, counters);
    const Result<std::vector<Journal::Found>> found = world.Run(journal->Recover());
    UPWELL_CHECK(found.ok(), "{}", found.status().message());
    std::map<std::uint64_t, JournalSlot> before = std::exchange(kept, {});
    for (const Journal::Found& piece : *found) {
      const std::uint64_t number = Raw(piece.staged_at);
      EXPECT_EQ(piece.key, KeyOf(number));
      EXPECT_TRUE(kept.emplace(number, piece.slot).second);
      before.erase(number);
    }
    return before.size();
  }

  void ExpectAllReadable() {
    for (const auto& [number, slot] : kept) ASSERT_TRUE(Read(number).ok()) << number;
  }

  sim::World world;
  sim::SimDisk disk{world};
  std::int64_t capacity_bytes;
  Counters counters;
  std::optional<Journal> journal;
  std::map<std::uint64_t, JournalSlot> kept;
  Scope appends;
  bool land = false;  // Half of every other piece is zeros, so that it is compressed.

 private:
  Bytes CellsOf(std::uint64_t number, std::int64_t size) const {
    const Bytes cells = AllocateAsInFrame(size);
    std::ranges::copy(Noise(number, size).span(), cells.mutable_data());
    if (land && number % 2 == 0) std::fill_n(cells.mutable_data(), size / 2, std::byte{0});
    return cells;
  }

  static PieceKey KeyOf(std::uint64_t number) {
    return {{number, ~number}, 3, Chunk(1, static_cast<std::int64_t>(number), 2)};
  }

  std::uint64_t next_ = 1;
};

void TakeRandomStep(JournalRig& rig) {
  sim::Dice& dice = rig.world.dice();
  if (dice.Chance(0.6)) {
    std::vector<std::int64_t> sizes(dice.Between(1, 5));
    for (std::int64_t& size : sizes) size = dice.Between(0, dice.OneOf({10, 5000, 5000, 300'000}));
    rig.appends.Spawn(rig.Append(sizes));
  }
  while (!rig.kept.empty() && dice.Chance(0.6)) rig.Release(dice.Pick(rig.kept).first);
  if (dice.Chance(0.03)) rig.appends.Cancel();
  rig.world.RunFor(dice.Chance(0.02) ? 1s : dice.Between({0us, 500us}));
}

TEST(Journal, KeepsCompressedPiecesThroughPowerCuts) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    JournalRig rig(seed, 64 * kMiB);
    rig.land = true;
    for (int cut = 0; cut < 5; ++cut) {
      for (int step = 0; step < 40; ++step) TakeRandomStep(rig);
      rig.Stop();
      rig.disk.AfterPowerLoss();
      ASSERT_EQ(rig.Restart(), 0) << seed;
      rig.ExpectAllReadable();
    }
  }
}

TEST(Journal, ACompressedPieceTakesItsWholeRoomButFewerWrites) {
  JournalRig rig(1, 64 * kMiB);
  rig.land = true;
  rig.world.Run(rig.Append({0, 512 * kKiB}));
  const std::int64_t used = rig.journal->used_bytes() - rig.journal->unwritten_bytes();
  EXPECT_GE(used, 512 * kKiB);
  EXPECT_LT(rig.counters["journal_written_bytes"], 300 * kKiB);
}

// Garbles the first read of each place, as a bad cable might.
class GarblingFile final : public File {
 public:
  explicit GarblingFile(std::shared_ptr<File> file) : file_(std::move(file)) {}

  Task<Result<Bytes>> Read(std::int64_t offset, std::int64_t size) override {
    Result<Bytes> bytes = co_await file_->Read(offset, size);
    if (!bytes.ok() || !seen_.emplace(offset, size).second) co_return bytes;
    const Bytes garbled = Bytes::Copy(bytes->span());
    for (std::size_t i = 0; i < garbled.size(); ++i) garbled.mutable_data()[i] ^= std::byte{1};
    co_return garbled;
  }
  Task<Status> Write(std::int64_t offset, Bytes data) override {
    return file_->Write(offset, data);
  }
  Task<Status> Resize(std::int64_t size) override { return file_->Resize(size); }
  Task<Status> Sync() override { return file_->Sync(); }

 private:
  std::shared_ptr<File> file_;
  std::set<std::pair<std::int64_t, std::int64_t>> seen_;
};

TEST(Journal, OneGarbledReadCondemnsNothing) {
  JournalRig rig(1, 16 * kMiB);
  for (int frame = 0; frame < 3; ++frame) rig.world.Run(rig.Append({5000, 5000}));
  rig.Stop();
  std::size_t found = 0;
  const std::vector<SegmentFile> segments = *rig.world.Run(ListSegments(rig.disk));
  for (const auto& [entry, salt] : segments) {
    const auto file = std::make_shared<GarblingFile>(*rig.world.Run(rig.disk.Open(entry.name)));
    const auto pieces =
        rig.world.Run(ScanSegment(rig.world.runtime(), file, salt, entry.size_bytes));
    found += pieces->size();
    for (const Journal::Found& piece : *pieces)
      EXPECT_TRUE(rig.world.Run(ReadPiece(rig.world.runtime(), file, piece.key, piece.slot)).ok());
  }
  EXPECT_EQ(found, 6U);
}

TEST(Journal, KeepsWhatItAcknowledgedThroughErrorsAndPowerLoss) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    JournalRig rig(seed, sim::Dice(seed).OneOf({256 * kKiB, 4 * kMiB, 64 * kMiB}));
    sim::Dice& dice = rig.world.dice();
    for (int life = 0; life < 4; ++life) {
      rig.disk.conditions.write_error_chance = dice.OneOf({0.0, 0.02});
      rig.disk.conditions.sync_error_chance = dice.OneOf({0.0, 0.1});
      for (int step = 0; step < 50; ++step) TakeRandomStep(rig);
      rig.Stop();
      rig.disk.conditions = {.read_error_chance = dice.OneOf({0.0, 0.02})};
      dice.Chance(0.7) ? rig.disk.AfterPowerLoss() : rig.disk.AfterKill();
      ASSERT_EQ(rig.Restart(), 0U);
      rig.disk.conditions = {};
      rig.ExpectAllReadable();
    }
    rig.disk.conditions = {.write_error_chance = 0.05, .sync_error_chance = 0.05};
    for (int step = 0; step < 50; ++step) TakeRandomStep(rig);
    rig.disk.conditions = {};
    rig.world.RunFor(1min);
    rig.ReleaseAll();
    rig.world.RunFor(1s);
    EXPECT_TRUE(rig.journal->health().ok());
    EXPECT_LE(rig.journal->used_bytes(), rig.capacity_bytes / 4);
    EXPECT_EQ(rig.journal->used_bytes(), rig.disk.used_bytes());
  }
}

TEST(Journal, AFlippedBitCostsOneFrameAtMost) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    JournalRig rig(seed, 64 * kMiB);
    for (int i = 0; i < 20; ++i) rig.world.Run(rig.Append({4000, 3900}));
    rig.Stop();
    for (const FileEntry& entry : rig.disk.entries()) {
      rig.disk.file(entry.name)
          .FlipBit(8192 * rig.world.dice().Between(0, 19) + rig.world.dice().Between(0, 400), 1);
    }
    std::size_t lost = rig.Restart();
    for (const auto& [number, slot] : rig.kept) lost += rig.Read(number).ok() ? 0 : 1;
    EXPECT_GE(lost, 1U);
    EXPECT_LE(lost, 2U);
  }
}

TEST(Journal, ABadSectorUnderManySmallPiecesCostsOnlyThose) {
  JournalRig rig(1, 64 * kMiB);
  rig.world.Run(rig.Append(std::vector<std::int64_t>(200, 100)));
  const JournalSlot last = rig.kept.rbegin()->second;
  rig.Stop();
  for (const FileEntry& file : rig.disk.entries())
    rig.disk.file(file.name).BreakPage(last.offset - 2000);
  EXPECT_LE(rig.Restart(), 42U);
  EXPECT_GT(rig.kept.size(), 150U);
  rig.ExpectAllReadable();
}

TEST(Journal, OmitsThePiecesThatATruncatedFileLacks) {
  JournalRig rig(1, 64 * kMiB);
  for (int i = 0; i < 10; ++i) rig.world.Run(rig.Append({8000}));
  rig.Stop();
  for (const FileEntry& entry : rig.disk.entries()) rig.disk.file(entry.name).Resize(7 * 4096);
  EXPECT_EQ(rig.Restart(), 7U);
  rig.ExpectAllReadable();
}

TEST(Journal, ABurstOfTinyPiecesSharesSectorsAndSyncs) {
  JournalRig rig(1, kGiB);
  for (int i = 0; i < 2000; ++i) rig.appends.Spawn(rig.Append({20}));
  rig.world.Run(rig.appends.Join());
  EXPECT_EQ(rig.kept.size(), 2000U);
  EXPECT_LE(rig.disk.syncs, 3);
  EXPECT_LE(rig.counters["journal_written_bytes"], 2000 * 110);
}

TEST(Journal, TakesTheLargestPieceOnASmallDisk) {
  JournalRig rig(1, kMiB);
  rig.world.Run(rig.Append({10, kMaxChunkBytes, 10}));
  rig.Stop();
  rig.disk.LoseUnsynced();
  EXPECT_EQ(rig.Restart(), 0U);
  EXPECT_EQ(rig.kept.size(), 3U);
  rig.ExpectAllReadable();
}

TEST(Journal, KeepsLargePiecesAmongSmallOnesThroughPowerCuts) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    JournalRig rig(seed, kGiB);
    for (const std::int64_t size : {10 * kKiB, 4 * kMiB + 1, kMiB, 10 * kKiB, 5 * kMiB})
      rig.appends.Spawn(rig.Append({size}));
    while (rig.kept.size() < std::min<std::size_t>(seed, 5)) rig.world.RunFor(10us);
    rig.Stop();
    rig.disk.AfterPowerLoss();
    EXPECT_EQ(rig.Restart(), 0U) << seed;
    rig.ExpectAllReadable();
  }
}

TEST(Journal, AReusedFileShowsNoneOfItsOldPieces) {
  JournalRig rig(1, kMiB);
  for (int i = 0; i < 4; ++i) rig.world.Run(rig.Append({3000}));
  const JournalSlot slot = rig.kept.at(1);
  rig.ReleaseAll();
  rig.world.RunFor(1s);
  EXPECT_FALSE(rig.world.Run(rig.journal->Read({}, slot)).ok());
  EXPECT_EQ(rig.disk.entries().size(), 2U);
  rig.Stop();
  rig.Restart();
  EXPECT_TRUE(rig.kept.empty());
}

TEST(Journal, RefusesAppendsAfterAFailedSyncUntilTheDiskIsWell) {
  JournalRig rig(1, kMiB);
  rig.disk.conditions.sync_error_chance = 1;
  rig.world.Run(rig.Append({100}));
  rig.world.RunFor(10s);
  rig.disk.conditions = {};
  EXPECT_EQ(rig.journal->health().code(), Code::kIoError);
  rig.world.RunFor(1s);
  EXPECT_TRUE(rig.kept.empty());
  rig.world.Run(rig.Append({100}));
  EXPECT_EQ(rig.kept.size(), 1U);
}

TEST(Journal, WhatIsSetAsideIsLeftAloneAndCanBeInspected) {
  JournalRig rig(1, kMiB);
  rig.world.Run(rig.Append({100, 200}));
  rig.Stop();
  ASSERT_TRUE(rig.world.Run(SetJournalAside(rig.disk)).ok());
  EXPECT_EQ(rig.Restart(), 2U);
  rig.world.Run(rig.Append({300}));
  rig.Stop();
  const auto count = [&](bool set_aside) {
    return rig.world.Run(InspectJournals(rig.world.runtime(), rig.disk, set_aside))->size();
  };
  EXPECT_EQ(count(/*set_aside=*/true), 2U);
  EXPECT_EQ(count(/*set_aside=*/false), 1U);
}

TEST(Journal, ReportsHowLongAnAppendHasWaited) {
  JournalRig rig(1, kMiB);
  rig.disk.conditions.latency = {10s, 10s};
  rig.appends.Spawn(rig.Append({100}));
  rig.world.RunFor(3s);
  EXPECT_EQ(rig.journal->lag(), 3s);
  rig.world.Run(rig.appends.Join());
  EXPECT_EQ(rig.journal->lag(), 0s);
}

TEST(Journal, DoesNotBlameTheDiskForALongQueue) {
  JournalRig rig(1, 8 * kMiB);
  rig.disk.conditions.latency = {100ms, 100ms};
  for (int i = 0; i < 40; ++i) rig.appends.Spawn(rig.Append({100'000}));
  Duration longest{};
  for (; rig.appends.size() > 0; rig.world.RunFor(10ms))
    longest = std::max(longest, rig.journal->lag());
  EXPECT_GT(longest, 0s);
  EXPECT_LT(longest, rig.world.now() / 4);
}

TEST(Journal, RefusesToStartOnAnUnknownFormatOrAnUnreadableDisk) {
  JournalRig rig(1, kMiB);
  rig.world.Run(rig.Append({100}));
  rig.Stop();
  auto recover = [&] {
    Journal journal(rig.world.runtime(), rig.disk, kMiB, rig.counters);
    return rig.world.Run(journal.Recover()).code();
  };
  rig.disk.conditions.read_error_chance = 1;
  EXPECT_EQ(recover(), Code::kIoError);
  rig.disk.conditions = {};
  ASSERT_TRUE(rig.world.Run(rig.disk.Open("journal-v2-0")).ok());
  EXPECT_EQ(recover(), Code::kInvalidArgument);
  ASSERT_TRUE(rig.world.Run(rig.disk.Remove("journal-v2-0")).ok());
  EXPECT_EQ(rig.Restart(), 0U);
}

}  // namespace
}  // namespace upwell
