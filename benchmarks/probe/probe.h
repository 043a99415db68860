// Measures the host layer alone, with no node above it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/time.h"
#include "upwell/result.h"

namespace upwell::probe {

// Calls between two threads over loopback, against a bare TCP exchange. With the `node` directory
// of some credentials, also over TLS.
void Transport(const std::string& credentials);
// Random reads of a file in `directory`.
void DiskReads(const std::string& directory);
// The share of a cap that reads and writes reach, and a small read's wait behind them.
void ArchiveRate(const std::string& location);
// Prints MB/s as JSON, with nothing between the client and the archive.
void ArchiveBulk(const std::string& location);
// Appends and barriers for some seconds, and the longest gap. Fail a member meanwhile.
void Log(const std::vector<std::string>& endpoints, const std::string& credentials);

void PrintLatencies(const std::string& what, std::vector<Duration> samples);

template <typename T>
T Must(Result<T> result) {
  UPWELL_CHECK(result.ok(), "{}", result.status().message());
  return std::move(*result);
}

}  // namespace upwell::probe
