#include "host/services/s3_source.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <algorithm>
#include <map>

#include "base/scope.h"
#include "host/services/own_files.h"
#include "host/services/s3_requests.h"

namespace upwell {
namespace {

constexpr const char* kHttpTime = "%a, %d %b %Y %H:%M:%S GMT";

// Whole seconds, since headers have no more.
std::optional<std::int64_t> ParseTime(const char* format, const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(format, text, &time, nullptr)) return {};
  return absl::ToUnixNanos(absl::FromUnixSeconds(absl::ToUnixSeconds(time)));
}

SourceStat StatOfFile(std::string name, std::int64_t size_bytes, std::string etag,
                      std::int64_t changed_ns) {
  std::erase(etag, '"');
  return {{std::move(name), SourceEntry::Kind::kFile, size_bytes,
           fmt::format("{}-{}", size_bytes, etag)},
          changed_ns,
          changed_ns};
}

class S3Source final : public SourceStore {
 public:
  S3Source(HostRuntime& runtime, SourcePlaces places,
           std::map<std::string, std::unique_ptr<S3Bucket>> buckets)
      : runtime_(runtime), places_(std::move(places)), buckets_(std::move(buckets)) {}

  // One listing shows both a file and a folder of that name, in whatever order it comes.
  Task<Result<SourceStat>> Stat(std::string path) override {
    UPWELL_CO_LET(object, Locate(path));
    SourceStat stat{{path}};
    S3Listing listing(runtime_, *object.bucket, {{"prefix", object.key}, {"delimiter", "/"}});
    while (stat.missing() && !listing.done()) {
      UPWELL_CO_LET(page, co_await listing.Next());
      const auto seen_ns = ParseTime(kHttpTime, page.date);
      if (!seen_ns) co_return MalformedAnswer(*object.bucket);
      const auto file = std::ranges::find(page.objects, object.key, &S3Listing::Object::key);
      if (file != page.objects.end()) {
        stat = StatOfFile(path, file->size_bytes, file->etag,
                          ParseTime(absl::RFC3339_full, file->last_modified).value_or(0));
      } else if (object.key.empty() || std::ranges::count(page.folders, object.prefix()) > 0) {
        stat.entry.kind = SourceEntry::Kind::kFolder;
      }
      stat.seen_ns = *seen_ns;
    }
    co_return stat;
  }

  Task<Result<SourceBytes>> Read(std::string path, std::int64_t offset,
                                 std::int64_t size) override {
    UPWELL_CO_LET(object, Locate(path));
    if (IsNamedAsOwnFile(object.key)) co_return IsUpwellsOwn(path);
    const std::int64_t asked = std::max<std::int64_t>(size, 1);
    const auto response =
        co_await AskS3(runtime_, *object.bucket,
                       {.key = object.key,
                        .range = offset < 0 ? fmt::format("-{}", asked)
                                            : fmt::format("{}-{}", offset, offset + asked - 1)});
    if (response.code() == Code::kNotFound) co_return SourceBytes{{{path}}};
    UPWELL_CO_TRY(response);
    if (response->status == kHttpRangePastEnd) {
      UPWELL_CO_LET(stat, co_await Stat(path));
      co_return SourceBytes{stat};
    }
    // A server may ignore the range, and send the whole object.
    const bool whole = response->status == kHttpOk;
    const std::int64_t received = std::ssize(response->body);
    std::int64_t size_bytes = received;
    const std::string& range = response->content_range;
    const auto changed_ns = ParseTime(kHttpTime, response->last_modified);
    if (!changed_ns ||
        (!whole && !absl::SimpleAtoi(range.substr(range.find('/') + 1), &size_bytes)))
      co_return MalformedAnswer(*object.bucket);
    const std::int64_t skip =
        whole ? std::clamp<std::int64_t>(offset < 0 ? received - size : offset, 0, received) : 0;
    co_return SourceBytes{StatOfFile(path, size_bytes, response->etag, *changed_ns),
                          response->body.Slice(skip, std::min(size, received - skip))};
  }

  Task<Result<std::vector<SourceEntry>>> List(std::string folder, std::size_t limit) override {
    UPWELL_CO_LET(object, Locate(folder));
    const std::string prefix = object.prefix();
    std::vector<SourceEntry> entries;
    for (S3Listing listing(runtime_, *object.bucket, {{"prefix", prefix}, {"delimiter", "/"}});
         !listing.done();) {
      UPWELL_CO_LET(page, co_await listing.Next());
      for (const S3Listing::Object& file : page.objects) {
        const std::string name = file.key.substr(prefix.size());
        entries.push_back(StatOfFile(name, file.size_bytes, file.etag, 0).entry);
      }
      for (const std::string& below : page.folders) {
        entries.push_back({below.substr(prefix.size(), below.size() - prefix.size() - 1),
                           SourceEntry::Kind::kFolder});
      }
      if (entries.size() > limit)
        co_return Error(Code::kLimitExceeded, "{} has over {} entries", folder, limit);
    }
    std::ranges::sort(entries, {}, &SourceEntry::name);
    co_return entries;
  }

  bool IsBucket(const std::string& /*path*/) const override { return true; }

  Task<Status> Walk(std::string folder, int /*depth*/, std::vector<std::string> samples,
                    VisitFile visit) override {
    UPWELL_CO_LET(object, Locate(folder));
    const std::string prefix = object.prefix();
    bool in_order = true;  // Not every server keeps to it, and then one listing must do it all.
    // Visits the names after `after`, up to and with `last`. Gives the last if there are more.
    const auto walk = [&](std::string after, std::optional<std::string> last,
                          bool one_page) -> Task<Result<std::optional<std::string>>> {
      std::map<std::string, std::string> query{{"prefix", prefix}};
      if (!after.empty()) query["start-after"] = prefix + after;
      for (S3Listing listing(runtime_, *object.bucket, query); !listing.done();) {
        UPWELL_CO_LET(page, co_await listing.Next());
        for (const S3Listing::Object& file : page.objects) {
          const std::string before = std::exchange(after, file.key.substr(prefix.size()));
          in_order &= before < after;
          const auto changed_ns = ParseTime(absl::RFC3339_full, file.last_modified);
          if (!changed_ns) co_return MalformedAnswer(*object.bucket);
          if (!last || after <= *last)
            visit(StatOfFile(after, file.size_bytes, file.etag, *changed_ns));
        }
        if (last && after > *last) break;
        if (one_page && in_order && !listing.done()) co_return std::optional(after);
      }
      co_return std::optional<std::string>();
    };
    const auto first = co_await walk("", std::nullopt, /*one_page=*/true);
    if (!first.ok() || !*first) co_return first.status();
    std::erase_if(samples, [&](const std::string& name) { return name <= **first; });
    samples.push_back(**first);
    std::ranges::sort(samples);
    const auto walk_range = [&](std::size_t i) -> Task<Status> {
      const auto last = i + 1 < samples.size() ? std::optional(samples[i + 1]) : std::nullopt;
      co_return (co_await walk(samples[i], last, /*one_page=*/false)).status();
    };
    UPWELL_CO_TRY(co_await ForEach(samples.size(), samples.size(), walk_range));
    if (in_order) co_return Status();
    co_return (co_await walk("", std::nullopt, /*one_page=*/false)).status();
  }

 private:
  struct Object {
    std::string prefix() const { return key.empty() ? key : key + "/"; }

    S3Bucket* bucket = nullptr;
    std::string key;
  };

  // Some servers resolve dots and doubled slashes, as a file system would.
  Result<Object> Locate(std::string path) const {
    if (path.ends_with('/')) path.pop_back();
    if (!places_.Allow(path)) return NotInSources(path);
    const std::string_view rest = std::string_view(path).substr(kS3Scheme.size());
    for (const std::string& part :
         std::vector<std::string>(absl::StrSplit(std::string(rest), absl::ByAnyChar("/\\")))) {
      if (part.empty() || part == "." || part == "..") return NotInSources(path);
    }
    const std::string bucket(rest.substr(0, rest.find('/')));
    return Object{buckets_.at(bucket).get(),
                  std::string(rest.substr(std::min(rest.size(), bucket.size() + 1)))};
  }

  HostRuntime& runtime_;
  const SourcePlaces places_;
  const std::map<std::string, std::unique_ptr<S3Bucket>> buckets_;
};

}  // namespace

Result<std::unique_ptr<SourceStore>> OpenS3Source(HostRuntime& runtime, SourcePlaces places) {
  std::map<std::string, std::unique_ptr<S3Bucket>> buckets;
  for (std::string& place : places.listed) {
    if (place.ends_with('/')) place.pop_back();
    const std::string rest = place.substr(std::min(place.size(), kS3Scheme.size()));
    const std::string name = rest.substr(0, rest.find('/'));
    if (buckets.contains(name)) continue;
    UPWELL_LET(bucket, OpenNamedBucket(runtime, name));
    buckets[name] = std::move(bucket);
  }
  return {std::make_unique<S3Source>(runtime, std::move(places), std::move(buckets))};
}

}  // namespace upwell
