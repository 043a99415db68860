// The C client's connections and arrays, over the C++ client.
#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "api/c_handles.h"
#include "api/dropping.h"
#include "base/per_thread.h"
#include "base/sizes.h"
#include "grid/packed_fill.h"
#include "grid/reference.h"
#include "grid/spec.h"

// NOLINTBEGIN(readability-identifier-naming): the names are C's.
namespace upwell {
namespace {

static_assert(UPWELL_MAX_RANK == kMaxRank);
static_assert(UPWELL_NO_SPACE == static_cast<int>(Code::kNoSpace));
static_assert(UPWELL_QUOTA_EXCEEDED == static_cast<int>(Code::kQuotaExceeded));

constexpr double kLongestSeconds = 1e9;

std::string& LastError() { return PerThread<std::string, upwell_code>(); }

Result<std::chrono::milliseconds> Milliseconds(double seconds) {
  if (std::isnan(seconds)) return Status(Code::kInvalidArgument, "the timeout is not a number");
  return std::chrono::ceil<std::chrono::milliseconds>(
      std::chrono::duration<double>(std::clamp(seconds, -1.0, kLongestSeconds)));
}

Status CheckRank(int rank) {
  if (rank >= 1 && rank <= kMaxRank) return {};
  return Error(Code::kInvalidArgument, "the rank is {}, but must be 1 to {}", rank, kMaxRank);
}

Result<ArraySpec> SpecOf(const upwell_spec& given) {
  UPWELL_TRY(CheckRank(given.rank));
  if (given.name == nullptr || given.dtype == nullptr || given.shape == nullptr) {
    return Status(Code::kInvalidArgument, "an array needs a name, a dtype and a shape");
  }
  ArraySpec spec{
      .name = given.name, .shape = {given.shape, given.shape + given.rank}, .dtype = given.dtype};
  if (given.chunks != nullptr) spec.chunks.assign(given.chunks, given.chunks + given.rank);
  for (int dim = 0; given.dims != nullptr && dim < given.rank; ++dim) {
    spec.dims.emplace_back(given.dims[dim] != nullptr ? given.dims[dim] : "");
  }
  if (given.order != nullptr) spec.order = given.order;
  for (const char* const* dim = given.partition; dim != nullptr && *dim != nullptr; ++dim) {
    spec.partition.emplace_back(*dim);
  }
  if (given.fill_value != nullptr) {
    UPWELL_LET(cell_bytes, CellBytesOf(spec.dtype));
    spec.fill_value.assign(static_cast<const char*>(given.fill_value), cell_bytes);
  }
  return spec;
}

Status Adopt(const Cluster& cluster, const Result<Array>& opened, upwell_array** array) {
  UPWELL_TRY(opened);
  *array = new upwell_array{cluster, *opened, opened->info()};
  return {};
}

upwell_code CreateFromC(const upwell_cluster* cluster, const upwell_spec* given,
                        std::optional<int> keep_bits, upwell_array** array) {
  if (array != nullptr) *array = nullptr;
  return Report({cluster, given, array}, [&]() -> Status {
    UPWELL_LET(spec, SpecOf(*given));
    spec.keep_bits = keep_bits;
    return Adopt(cluster->cluster, cluster->cluster.CreateArray(spec), array);
  });
}

Status Apply(const upwell_array& array, Edit edit) {
  return array.cluster.Commit({.edits = {std::move(edit)}});
}

Status Free(const upwell_array& array, const char* dim, Edit edit) {
  UPWELL_LET(info, array.array.Refresh());
  UPWELL_LET(steps, array.cluster.StepsOf(Reference{info->spec.name, info->id}.Text(),
                                          dim != nullptr ? dim : ""));
  UPWELL_TRY(steps.CheckUnambiguous());
  const auto* drop = std::get_if<edit::Drop>(&edit);
  if (drop == nullptr) return Apply(array, std::move(edit));
  Transaction transaction;
  AddDrops({info.get()}, drop->start, drop->stop, transaction);
  return array.cluster.Commit(transaction);
}

}  // namespace

upwell_code CodeOf(const Status& status) {
  if (!status.ok()) LastError() = status.message();
  return static_cast<upwell_code>(status.code());
}

Result<std::optional<std::chrono::milliseconds>> WaitOf(double timeout_s) {
  UPWELL_LET(timeout, Milliseconds(timeout_s));
  return timeout_s < 0 ? std::nullopt : std::optional(timeout);
}

Result<Box> BoxOf(const upwell_array& array, const upwell_box& given, const char* dtype,
                  const void* cells, std::size_t bytes) {
  const ArraySpec& spec = array.opened->spec;
  if (spec.dtype != dtype) {
    return Error(Code::kInvalidArgument, "array '{}' holds {}, but the buffer holds {}; convert it",
                 spec.name, spec.dtype, dtype);
  }
  if (cells == nullptr && bytes > 0) return Status(Code::kInvalidArgument, "the buffer is null");
  UPWELL_TRY(CheckRank(given.rank));
  Box box;
  for (int dim = 0; dim < given.rank; ++dim) {
    const std::int64_t count = given.count[dim];
    Range range{given.start[dim], given.start[dim], given.stride[dim] == 0 ? 1 : given.stride[dim]};
    std::int64_t reach = 0;
    if (count < 0 || range.step < 0) {
      return Status(Code::kInvalidArgument, "counts and strides must not be negative");
    }
    if (count > 0 && (__builtin_mul_overflow(count - 1, range.step, &reach) ||
                      __builtin_add_overflow(range.start, reach, &range.stop) ||
                      __builtin_add_overflow(range.stop, 1, &range.stop))) {
      return Error(Code::kOutOfRange, "the box reaches far beyond array '{}'", spec.name);
    }
    box.push_back(range);
  }
  return box;
}

extern "C" {

const char* upwell_error() { return LastError().c_str(); }

upwell_code upwell_connect(const char* addresses, double timeout_s, upwell_cluster** cluster) {
  const upwell_connect_options options = {.timeout_s = timeout_s};
  return upwell_connect_with(addresses, &options, cluster);
}

upwell_code upwell_connect_with(const char* addresses, const upwell_connect_options* options,
                                upwell_cluster** cluster) {
  if (cluster != nullptr) *cluster = nullptr;
  return Report({options, cluster}, [&]() -> Status {
    if (addresses == nullptr) addresses = secure_getenv("UPWELL_CLUSTER");
    if (addresses == nullptr) {
      return {Code::kInvalidArgument,
              "no cluster was named; give its address, or set UPWELL_CLUSTER"};
    }
    UPWELL_LET(timeout, Milliseconds(options->timeout_s));
    UPWELL_LET(priority,
               ParsePriority(options->priority != nullptr ? options->priority : "normal"));
    const Result<std::int64_t> read_ahead = options->read_ahead != nullptr
                                                ? ParseSize(options->read_ahead)
                                                : ConnectOptions().read_ahead_bytes;
    UPWELL_TRY(read_ahead);
    ConnectOptions settings{.priority = priority, .read_ahead_bytes = *read_ahead};
    if (options->timeout_s != 0) settings.timeout = timeout;
    if (options->credentials != nullptr) settings.credentials = options->credentials;
    UPWELL_LET(connected, Cluster::Connect(addresses, settings));
    *cluster = new upwell_cluster{connected};
    return {};
  });
}

void upwell_disconnect(upwell_cluster* cluster) { delete cluster; }

upwell_code upwell_create(const upwell_cluster* cluster, const upwell_spec* spec,
                          upwell_array** array) {
  return CreateFromC(cluster, spec, std::nullopt, array);
}

upwell_code upwell_create_rounded(const upwell_cluster* cluster, const upwell_spec* spec,
                                  int keep_bits, upwell_array** array) {
  return CreateFromC(cluster, spec, keep_bits, array);
}

upwell_code upwell_open(const upwell_cluster* cluster, const char* name, upwell_array** array) {
  if (array != nullptr) *array = nullptr;
  return Report({cluster, name, array},
                [&] { return Adopt(cluster->cluster, cluster->cluster.OpenArray(name), array); });
}

upwell_code upwell_usage(const upwell_cluster* cluster, const char* name, int64_t* charged_bytes,
                         int64_t* quota_bytes) {
  return Report({cluster, name, charged_bytes, quota_bytes}, [&]() -> Status {
    UPWELL_LET(room, cluster->cluster.UsageOf(name));
    *charged_bytes = room.charged_bytes;
    *quota_bytes = room.quota_bytes.value_or(-1);
    return {};
  });
}

upwell_code upwell_remove(const upwell_cluster* cluster, const char* name) {
  return Report({cluster, name},
                [&] { return cluster->cluster.Commit({.edits = {edit::Remove{name}}}); });
}

upwell_code upwell_rename(const upwell_cluster* cluster, const char* from, const char* to) {
  return Report({cluster, from, to},
                [&] { return cluster->cluster.Commit({.edits = {edit::Rename{from, to}}}); });
}

upwell_code upwell_replace(const upwell_cluster* cluster, const char* from, const char* to) {
  return Report({cluster, from, to}, [&] {
    return cluster->cluster.Commit({.edits = {edit::Rename{from, to, /*replace=*/true}}});
  });
}

upwell_code upwell_wait_for_name(const upwell_cluster* cluster, const char* name,
                                 double timeout_s) {
  return Report({cluster, name}, [&]() -> Status {
    UPWELL_LET(timeout, WaitOf(timeout_s));
    return cluster->cluster.Wait(name, timeout);
  });
}

void upwell_close(upwell_array* array) { delete array; }

int upwell_rank(const upwell_array* array) {
  return array != nullptr ? static_cast<int>(array->opened->spec.shape.size()) : 0;
}

const char* upwell_dtype(const upwell_array* array) {
  return array != nullptr ? array->opened->spec.dtype.c_str() : "";
}

upwell_code upwell_shape(const upwell_array* array, int64_t* shape) {
  return Report({array, shape}, [&] {
    const auto info = array->array.Refresh();
    if (info.ok()) std::ranges::copy((*info)->spec.shape, shape);
    return info.status();
  });
}

upwell_code upwell_write(const upwell_array* array, const upwell_box* box, const char* dtype,
                         const void* cells, size_t bytes) {
  return Report({array, box, dtype}, [&]() -> Status {
    UPWELL_LET(where, BoxOf(*array, *box, dtype, cells, bytes));
    return array->array.Write(where, {static_cast<const std::byte*>(cells), bytes});
  });
}

upwell_code upwell_read(const upwell_array* array, const upwell_box* box, const char* dtype,
                        void* cells, size_t bytes) {
  return Report({array, box, dtype}, [&]() -> Status {
    UPWELL_LET(where, BoxOf(*array, *box, dtype, cells, bytes));
    return array->array.Read(where, {static_cast<std::byte*>(cells), bytes}).status();
  });
}

upwell_code upwell_resize(const upwell_array* array, const int64_t* shape) {
  return Report({array, shape}, [&]() -> Status {
    UPWELL_TRY(CheckMayBeUnwritten(array->array.info()->spec));
    return Apply(*array, edit::Resize{array->opened->id, {shape, shape + upwell_rank(array)}});
  });
}

upwell_code upwell_drop(const upwell_array* array, int64_t start, int64_t stop) {
  return upwell_drop_along(array, nullptr, start, stop);
}

upwell_code upwell_drop_along(const upwell_array* array, const char* dim, int64_t start,
                              int64_t stop) {
  return Report({array},
                [&] { return Free(*array, dim, edit::Drop{array->opened->id, start, stop}); });
}

upwell_code upwell_unpublish(const upwell_array* array, int64_t step) {
  return Report({array}, [&] { return Apply(*array, edit::Unpublish{array->opened->id, step}); });
}

upwell_code upwell_unpublish_keeping(const upwell_array* array, int64_t step) {
  return Report({array}, [&] {
    return Apply(*array, edit::Unpublish{array->opened->id, step, /*keep_cells=*/true});
  });
}

upwell_code upwell_retain(const upwell_array* array, int64_t steps) {
  return upwell_retain_along(array, nullptr, steps);
}

upwell_code upwell_retain_along(const upwell_array* array, const char* dim, int64_t steps) {
  return Report({array}, [&] {
    const edit::Retain retain{array->opened->id, steps};
    return steps == 0 ? Apply(*array, retain) : Free(*array, dim, retain);
  });
}

upwell_code upwell_publish(const upwell_array* array, int64_t step) {
  return Report({array}, [&] { return Apply(*array, edit::Publish{array->opened->id, step}); });
}

upwell_code upwell_wait(const upwell_array* array, int64_t step, double timeout_s) {
  return Report({array}, [&]() -> Status {
    UPWELL_LET(timeout, WaitOf(timeout_s));
    return array->array.Wait(step, timeout);
  });
}

upwell_code upwell_latest(const upwell_array* array, int64_t* step) {
  return Report({array, step}, [&] {
    const auto info = array->array.Refresh();
    if (info.ok()) *step = (*info)->latest.value_or(-1);
    return info.status();
  });
}

}  // extern "C"
}  // namespace upwell
// NOLINTEND(readability-identifier-naming)
