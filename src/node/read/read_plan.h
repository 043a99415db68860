// Checks a read against the log's state, and cuts its cells out of images.
#pragma once

#include <functional>

#include "log/records/sketch.h"
#include "node/common/selections.h"
#include "node/image/images.h"

namespace upwell {

// A part of an answer that is worked out from the images of the next few cuts.
struct Output {
  std::size_t cuts = 1;
  std::int64_t bytes = 0;
  std::int64_t work_bytes = 0;  // It takes about as long as copying this much.
  // Owns all that it touches.
  std::function<void(std::span<const ChunkCells> images, std::span<std::byte> out)> make;
};

struct ReadPlan {
  Images::LayoutPtr layout;
  Moment moment;
  Selected selected;
  std::vector<Output> outputs = {};  // Empty if the cuts' cells are sent as they are.
  bool masks = false;                // Whether the client takes cuts in the masked form.
  bool packed = false;               // Or as excerpts of the packed one.
  // The client knows other epochs, so it may have asked this node for any shard's chunks.
  bool is_astray = false;
};

Result<ReadPlan> PlanRead(const LogState& state, const pb::ReadRequest& request);
// Of all its boxes that are well formed.
Sketch SketchOf(const Layout& layout, const pb::ReadRequest& request);

// Takes each cut's image as it comes, so that a large read need not hold them all.
class CellCutter {
 public:
  // The plan must outlive it.
  CellCutter(Runtime& runtime, const ReadPlan& plan);

  // Keeps the image until the next `Copy`.
  void Take(std::size_t cut, const Image& image);
  // Cuts the cells out of the images that it keeps, on another thread if they are many. Calls may
  // overlap.
  Task<> Copy();
  // In place of `Copy` and `Finish`, once every cut has been taken in order. Gives nothing, and
  // changes nothing, if the answer is not one for the sending thread to cut.
  LateCells CopyLate();

  // The newest version among the images.
  Version lo() const { return lo_; }
  // Requires that every cut has been taken and copied.
  std::vector<Bytes> Finish() const;
  // Gives each cut's form. Call it after `CopyLate` has given cells, or beside `Finish`.
  void Describe(pb::ReadResponse& response) const;

 private:
  // How a cut is sent.
  struct Form {
    std::int64_t bytes = 0;  // Zero if it is plain.
    bool packed = false;     // Or else masked.
  };

  struct Job {
    std::size_t index = 0;
    Cut cut;
    ChunkCells image;
    std::size_t offset = 0;

    Form SmallestForm(const Layout& layout, bool masks, bool packed) const;
    void Run(const Layout& layout, Form form, std::byte* to) const;
  };

  class LateMaker;

  // An output, with as many of its images as have come.
  struct Making {
    std::size_t first_cut = 0;
    std::vector<ChunkCells> images;
    std::size_t taken = 0;
    Bytes out;
  };

  void TakeForOutput(std::size_t cut, const Image& image);
  std::size_t SentBytes(std::size_t cut) const;

  Runtime& runtime_;
  const ReadPlan& plan_;
  std::vector<Job> jobs_;
  std::vector<Making> making_;
  std::vector<std::function<void()>> makes_;
  std::int64_t job_bytes_ = 0;
  Bytes joined_;                      // Empty until the first copy.
  std::vector<std::size_t> offsets_;  // Of the cuts in that.
  std::vector<Bytes> shared_;         // The images that cuts are sent from, if all cuts are large.
  // For each cut. The threads that copy fill it in.
  std::shared_ptr<std::vector<Form>> forms_;
  Version lo_{};
};

}  // namespace upwell
