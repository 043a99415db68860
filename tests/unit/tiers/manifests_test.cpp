#include "tiers/source/manifests.h"

#include <gtest/gtest.h>

#include "sim/runtime/archive.h"
#include "sim/runtime/world.h"

namespace upwell {
namespace {

class ManifestsTest : public testing::Test {
 protected:
  // Each file has two steps, and a page to itself.
  void Add(int files) {
    std::vector<pb::SourcePart> parts(files);
    for (pb::SourcePart& part : parts) {
      part.set_path(fmt::format("/{}", source_->stop() / 2));
      part.set_pin("pin");
      part.set_start(source_->stop());
      part.set_first(source_->stop());
      part.add_shape(2);
      part.mutable_encoding()->set_dtype("int8");
      part.mutable_plain()->add_stride_bytes(1);
      source_->set_stop(source_->stop() + 2);
    }
    source_->set_dtype("int8");
    *source_->mutable_top() =
        *world_.Run(Fresh().Extend(layout_->array, 0, source_->top(), std::move(parts)));
  }

  std::string Find(Range steps) {
    const auto parts = world_.Run(Fresh().Find({layout_, source_}, steps));
    if (!parts.ok()) return std::string(CodeName(parts.code()));
    std::string paths;
    for (const Manifests::Part& part : *parts) paths += part->path();
    return paths;
  }

  Manifests Fresh() { return {world_.runtime(), archive_, {.page_bytes = 1, .page_links = 4}}; }

  sim::World world_;
  sim::SimArchive archive_{world_};
  std::shared_ptr<const Layout> layout_ = std::make_shared<Layout>(
      Layout{.array = ArrayId{7}, .rank = 1, .chunk_shape = {1}, .fill_value = "x"});
  std::shared_ptr<pb::Source> source_ = std::make_shared<pb::Source>();
};

TEST_F(ManifestsTest, FindsEachFileThroughASmallTopPage) {
  for (const int files : {1, 70, 3, 1, 1, 180}) Add(files);
  EXPECT_EQ(archive_.gets, 0);
  EXPECT_EQ(source_->top().links_size(), 1);
  for (std::int64_t file = 0; file < 255; ++file)
    EXPECT_EQ(Find({2 * file + 1, 2 * file + 3}), fmt::format("/{}/{}", file, file + 1));
  EXPECT_EQ(Find({512, 600}), "");

  std::set<std::string> objects;
  const auto pages = world_.Run(Fresh().ListPages({layout_, source_}, false));
  for (const Manifests::Found& page : *pages) objects.insert(page.object);
  EXPECT_EQ(2 * objects.size(), archive_.objects.size());
  EXPECT_EQ(ArrayOfManifest(*objects.begin()), layout_->array);
}

TEST_F(ManifestsTest, KeepsChecksumsThroughTheLossOfAnyOneObject) {
  const Manifests::Checksums checksums{{1, 2}, {3, 4}};
  ASSERT_TRUE(world_.Run(Fresh().StoreChecksums(layout_->array, 0, checksums)).ok());
  for (const auto whole = archive_.objects; const auto& [name, bytes] : whole) {
    archive_.objects = whole;
    archive_.objects.erase(name);
    EXPECT_EQ(*world_.Run(Fresh().LoadChecksums(layout_->array, 0)), checksums) << name;
  }
}

TEST_F(ManifestsTest, OutlastsOneCopyButNeverLosesAFileInSilence) {
  Add(1);
  const std::string name = archive_.objects.begin()->first;
  archive_.objects[name][20] ^= 1;
  EXPECT_EQ(world_.Run(ReadManifestObject(archive_, name)).code(), Code::kDataLoss);
  EXPECT_TRUE(world_.Run(ReadManifestObject(archive_, TwinOfManifest(name))).ok());
  EXPECT_EQ(Find({0, 1}), "/0");
  archive_.objects.erase(TwinOfManifest(name));
  EXPECT_EQ(Find({0, 1}), CodeName(Code::kDataLoss));
}

}  // namespace
}  // namespace upwell
