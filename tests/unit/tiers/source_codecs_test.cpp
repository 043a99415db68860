// Decodes chunks that the codecs' own libraries made, and ones that are damaged or too large.
#include <blosc.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <libdeflate.h>
#include <lz4.h>
#include <zstd.h>

#include <cmath>

#include "base/units.h"
#include "grid/copy.h"
#include "tiers/source/cell_values.h"
#include "tiers/source/codecs.h"
#include "unit/tiers/test_data.h"

namespace upwell {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;

std::string Compress(const std::string& codec, const std::string& in) {
  std::string out(2 * in.size() + kKiB, 0);
  const int size = static_cast<int>(in.size());
  if (codec == "zstd") {
    out.resize(ZSTD_compress(out.data(), out.size(), in.data(), in.size(), 1));
  } else if (codec == "blosc") {
    out.resize(blosc_compress_ctx(5, BLOSC_BITSHUFFLE, 4, in.size(), in.data(), out.data(),
                                  out.size(), "lz4", 0, 1));
  } else if (codec == "lz4") {
    out.resize(LZ4_compress_default(in.data(), out.data(), size, static_cast<int>(out.size())));
    out.insert(0, Bytes::Copy(BytesOf(size)).text());
  } else {
    libdeflate_compressor* state = libdeflate_alloc_compressor(1);
    const auto deflate = codec == "gzip" ? libdeflate_gzip_compress : libdeflate_zlib_compress;
    out.resize(deflate(state, in.data(), in.size(), out.data(), out.size()));
    libdeflate_free_compressor(state);
  }
  return out;
}

pb::SourceEncoding Encoding(const std::vector<std::string>& codecs, const char* dtype = "int16") {
  pb::SourceEncoding encoding;
  encoding.set_dtype(dtype);
  for (const std::string& name : codecs) {
    encoding.add_codecs()->set_name(name);
    encoding.mutable_codecs()->rbegin()->set_element_bytes(2);
  }
  return encoding;
}

std::string Undo(const pb::SourceEncoding& encoding, const std::string& chunk, std::size_t size,
                 std::int64_t skipped = 0) {
  const auto bytes =
      UndoCodecs(encoding, skipped, Bytes::Copy(chunk), static_cast<std::int64_t>(size));
  return std::string(bytes.ok() ? bytes->text() : CodeName(bytes.code()));
}

const std::string kRefused(CodeName(Code::kDataLoss));

class Compressor : public testing::TestWithParam<std::string> {
 protected:
  const std::string cells = std::string(3000, 'a') + std::string(Noise(1, 1000).text());
  const std::string chunk = Compress(GetParam(), cells);
};

TEST_P(Compressor, GivesTheCellsBack) {
  EXPECT_EQ(Undo(Encoding({GetParam()}), chunk, cells.size()), cells);
  EXPECT_EQ(Undo(Encoding({GetParam(), "zstd"}), Compress("zstd", chunk), cells.size()), cells);
}

TEST_P(Compressor, RefusesMoreOrFewerCells) {
  EXPECT_EQ(Undo(Encoding({GetParam()}), chunk, cells.size() - 2), kRefused);
  EXPECT_EQ(Undo(Encoding({GetParam()}), chunk, cells.size() + 2), kRefused);
  const std::string bomb = Compress(GetParam(), std::string(8 * kMiB, 0));
  EXPECT_EQ(Undo(Encoding({"zstd", GetParam()}), bomb, cells.size()), kRefused);
}

TEST_P(Compressor, RefusesAChunkThatIsCutShort) {
  for (std::size_t size = 0; size < chunk.size(); size += 7)
    EXPECT_EQ(Undo(Encoding({GetParam()}), chunk.substr(0, size), cells.size()), kRefused) << size;
}

INSTANTIATE_TEST_SUITE_P(Each, Compressor, testing::Values("blosc", "gzip", "lz4", "zlib", "zstd"));

TEST(SourceCodecs, GzipMayHaveSeveralMembers) {
  EXPECT_EQ(Undo(Encoding({"gzip"}), Compress("gzip", "ab") + Compress("gzip", "cd"), 4), "abcd");
}

TEST(SourceCodecs, ChecksumsAreThoseOfZarrAndHdf5) {
  EXPECT_EQ(Undo(Encoding({"crc32c"}), "123456789\x83\x92\x06\xe3", 9), "123456789");
  EXPECT_EQ(Undo(Encoding({"crc32c"}), "123456780\x83\x92\x06\xe3", 9), kRefused);
  EXPECT_EQ(Undo(Encoding({"fletcher32"}), "abcde\xc7\x29\xf0\x4f", 5), "abcde");
  EXPECT_EQ(Undo(Encoding({"fletcher32"}), "abcdf\xc7\x29\xf0\x4f", 5), kRefused);
  EXPECT_EQ(Undo(Encoding({"fletcher32"}), std::string(6, '\xff'), 2), "\xff\xff");
}

TEST(SourceCodecs, ShuffleLeavesOddBytesAtTheEnd) {
  EXPECT_EQ(Undo(Encoding({"shuffle"}), "acebdfg", 7), "abcdefg");
}

TEST(SourceCodecs, AChunkMaySkipCodecs) {
  EXPECT_EQ(Undo(Encoding({"shuffle", "zlib"}), "acbd", 4, /*skipped=*/2), "abcd");
}

TEST(SourceCodecs, DeltasWrapAroundInTheirOwnByteOrder) {
  pb::SourceEncoding encoding = Encoding({"delta"});
  encoding.set_big_endian(true);
  EXPECT_EQ(Undo(encoding, "\x7f\xff\x00\x02\xff\xff"s, 6), "\x7f\xff\x80\x01\x80\x00"s);
}

TEST(SourceCells, AreGatheredFromAnyStrides) {
  const auto gathered = [](const Box& box, const Coords& stride_bytes) {
    Bytes out = Bytes::Allocate(box.cell_count());
    GatherCells(box, Bytes::Copy("abcdef").data(), stride_bytes, out.mutable_data(), 1);
    return std::string(out.text());
  };
  EXPECT_EQ(gathered({{0, 2}, {0, 3}}, {1, 2}), "acebdf");
  EXPECT_EQ(gathered({{0, 2}, {0, 2}, {0, 2}}, {0, 3, 1}), "abdeabde");
}

TEST(SourceCells, AreUnpackedAndMasked) {
  const std::array<std::int16_t, 4> packed{3, -1, 100, 7};
  pb::SourceEncoding encoding = Encoding({});
  pb::SourceEncoding::Unpacking& unpacking = *encoding.mutable_unpacking();
  unpacking.set_via("float32");
  unpacking.set_scale(0.1);
  unpacking.set_offset(1);
  unpacking.add_missing("\xff\xff");
  unpacking.set_valid_max("\x07\x00"s);
  const auto numbers = RecordsIn<std::uint64_t>(
      ConvertCells(Bytes::Copy(BytesOf(packed)), encoding, "float64").span());
  const auto bits = [](double number) { return std::bit_cast<std::uint64_t>(number); };
  EXPECT_THAT(numbers, ElementsAre(bits(0x1.4cccccp0), bits(NAN), bits(NAN), bits(0x1.b33334p0)));
}

}  // namespace
}  // namespace upwell
