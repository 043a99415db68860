// Measures the ratio and speed of each codec, on one core.
#include <fstream>
#include <iterator>

#include "measurements.h"
#include "tiers/common/block.h"
#include "tiers/common/stored.h"

namespace upwell::storage_bench {

void MeasureCodecs(const Options& options) {
  std::ifstream file(options.path, std::ios::binary);
  const Bytes cells = Bytes::Copy(std::string(std::istreambuf_iterator<char>(file), {}));
  std::vector<Bytes> chunks;
  for (std::int64_t at = 0; at + options.block_bytes <= SizeOf(cells); at += options.block_bytes) {
    chunks.push_back(cells.Slice(at, options.block_bytes));
  }
  UPWELL_CHECK(!chunks.empty(), "{} is smaller than one block", options.path);
  const auto pass_bytes = static_cast<std::int64_t>(TotalSize(chunks));
  const std::int64_t passes = 1 + (options.total_bytes / pass_bytes);

  for (const auto& [name, codec] : {std::pair("none", Codec::kNone),
                                    {"lz4", Codec::kLz4},
                                    {"zstd", Codec::kZstd},
                                    {"packed", Codec::kZstd}}) {
    const Layout layout{.rank = 1,
                        .chunk_shape = {options.block_bytes / 4},
                        .fill_value = "fill",
                        .codec = codec,
                        .packs = name == std::string_view("packed")};
    std::vector<Bytes> blocks(chunks.size());
    const Stopwatch encoding;
    for (std::size_t i = 0; i < passes * chunks.size(); ++i) {
      blocks[i % chunks.size()] = EncodeImage(layout, {}, {}, chunks[i % chunks.size()]);
    }
    const double encode_rate = encoding.MiBPerSecond(passes * pass_bytes);
    const Stopwatch decoding;
    for (std::size_t i = 0; i < passes * chunks.size(); ++i) {
      const Bytes decoded =
          Must(DecodeBlock(blocks[i % chunks.size()], options.block_bytes, ImageSeal({}, {})));
      UPWELL_CHECK(i >= chunks.size() || decoded.text() == chunks[i].text());
    }
    fmt::print(
        R"({{"codec": "{}", "ratio": {:.2f}, "encode_mib_s": {:.0f}, "decode_mib_s": {:.0f}}})"
        "\n",
        name, static_cast<double>(pass_bytes) / static_cast<double>(TotalSize(blocks)), encode_rate,
        decoding.MiBPerSecond(passes * pass_bytes));
  }
}

}  // namespace upwell::storage_bench
