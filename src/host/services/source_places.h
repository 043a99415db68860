// Opens the places that the setting `sources` lists.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "host/host_runtime.h"
#include "runtime/source_store.h"

namespace upwell {

// Each place is an absolute directory, or "s3://bucket/prefix". Nothing within one of `barred` can
// be read, even if it lies in a place. A place need not exist yet.
Result<std::unique_ptr<SourceStore>> OpenSources(HostRuntime& runtime,
                                                 const std::vector<std::string>& places,
                                                 const std::vector<std::string>& barred = {});

// For each kind of store. No place ends in a slash, but for the root.
struct SourcePlaces {
  // Compares the text alone.
  bool Allow(std::string_view path) const;

  std::vector<std::string> listed;
  std::vector<std::string> barred;
};

// Fails unless `real`, which has no links, lies in the folder that `path` names before its "/./",
// if it has one. See `Rights::Confine`.
Status CheckConfined(const SourcePlaces& places, const std::string& real, const std::string& path);

// kPermissionDenied. It is the same whether or not the path exists.
Status NotInSources(const std::string& path);

}  // namespace upwell
