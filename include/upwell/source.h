// Describes cells that lie in other people's files, so that the nodes can read them in place.
//
// Create the array with `ArraySpec::attached`, call `Cluster::PrepareSource` with its parts, and
// commit the edit that this gives. `upwell attach` does all that for Zarr and netCDF.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace upwell {

// A file or a folder, as the nodes see it. Paths are absolute, or "s3://bucket/key".
struct SourceEntry {
  enum class Kind : std::uint8_t { kMissing, kFile, kFolder };

  std::string name;  // The path that was asked for. In a listing, only its last part.
  Kind kind = Kind::kMissing;
  std::int64_t size_bytes = 0;
  std::string pin;  // Text that changes whenever the file does.
};

// One step by which a chunk's bytes were encoded.
struct SourceCodec {
  // "blosc", "zstd", "gzip", "zlib", "lz4" (as numcodecs frames it), "shuffle", "delta",
  // "fletcher32" or "crc32c".
  std::string name;
  std::int64_t element_bytes = 0;  // For "shuffle".
};

// Turns packed numbers into the array's floats, bit for bit as NumPy does. A cell is cast to `via`,
// multiplied by `scale`, has `offset` added, and is cast to the array's type.
struct Unpacking {
  // These are cells of the source's type, little-endian. What they mask becomes NaN.
  std::vector<std::string> missing = {};
  std::string valid_min = {};
  std::string valid_max = {};
  std::string via = "float64";  // Or "float32".
  std::optional<double> scale = {};
  std::optional<double> offset = {};
  // With float32: the step is worked out in float64, and then rounded.
  bool wide_scale = false;
  bool wide_offset = false;
};

// How one file holds the cells. Every list has the array's dimensions, in the array's order.
struct SourceEncoding {
  // If it is not the array's, both must be integers, float32 or float64, and cells are cast.
  std::string dtype;
  bool big_endian = false;
  std::vector<std::int64_t> chunks = {};  // Of a sharded store, the inner ones.
  std::vector<int> order = {};            // A chunk's dimensions, slowest first. Empty: C order.
  std::vector<SourceCodec> codecs = {};   // In the order in which the writer applied them.
  std::string fill_value = {};            // Of chunks that are absent. One little-endian cell.
  std::optional<Unpacking> unpacking = {};
};

// Where a chunk lies in its file.
struct SourceChunk {
  std::int64_t offset = 0;
  std::int64_t size_bytes = 0;      // Zero if it is absent.
  std::int64_t skipped_codecs = 0;  // A bit for each that was not applied to it, as in HDF5.
};

// Cells that lie in their file as they are, as in netCDF-3. It needs no `chunks` or `codecs`.
struct PlainCells {
  std::int64_t offset = 0;
  std::vector<std::int64_t> stride_bytes = {};  // Zero repeats the cells along that dimension.
};

// A Zarr array, whose chunks are found by their names. The nodes list them themselves.
struct ZarrCells {
  std::string metadata;         // "zarr.json" or ".zarray".
  std::string key_prefix = {};  // "c/" or "c.", or empty.
  std::string separator = ".";
  std::vector<int> key_dims =
      {};  // The array's dimension for each of the store's. Empty: the same.
  std::vector<std::int64_t> shards = {};  // A shard's shape in cells, if it is sharded.
  bool index_at_start = false;
  bool index_has_crc32c = true;
  // Whether an append to the store writes all of it again, as xarray does with what lacks time.
  bool rewritten_whole = false;
};

// The share of an array that one file or one Zarr array holds. Parts lie end to end along an axis.
struct SourcePart {
  std::string path;  // The file, or the Zarr array's folder.
  // The file's, from before it was scanned. For Zarr, that of `metadata`.
  std::string pin = {};
  std::int64_t start = 0;  // Along the axis.
  std::vector<std::int64_t> shape = {};
  SourceEncoding encoding = {};
  // Set one of these three. `chunks` lists all that `shape` touches, in C order.
  std::vector<SourceChunk> chunks = {};
  std::optional<PlainCells> plain = {};
  std::optional<ZarrCells> zarr = {};
  // Of a Zarr array that has grown: how many steps lie in it before those of `start` and `shape`.
  std::int64_t skipped_steps = 0;
  // Of the first part after a restart: how far before the array's end it starts. The transaction
  // that attaches it must write those steps.
  std::int64_t replaced_steps = 0;
};

// A file, or a Zarr array's folder, that an array reads.
struct AttachedFile {
  std::string path;
  std::int64_t start = 0;  // Along the axis, with any skipped steps.
};

// An array that needs its files, now or in some snapshot or moment of history.
struct SourceUser {
  std::uint64_t array = 0;
  std::string name;       // Empty unless the caller may read it.
  std::int64_t stop = 0;  // It has the same files for as long as this stays the same.
  bool is_deleted = false;
};

// What an array knows of its source.
struct SourceInfo {
  std::string path;       // Of its first part.
  int axis = 0;           // The dimension along which its parts lie.
  std::int64_t stop = 0;  // Parts are attached up to this index.
  // Whether they fill the shape that the array was created with. Until then it cannot be used.
  bool complete = false;
  std::string last_path = {};   // Of its last part.
  std::int64_t last_start = 0;  // Where that begins, with any skipped steps.
};

}  // namespace upwell
