#include "bench/bench.h"

#include <fstream>

#include "base/status.h"
#include "bench/dataset.h"
#include "bench/figures.h"
#include "bench/replay.h"
#include "bench/report.h"

namespace upwell::bench {
namespace {

Status WriteReport(const std::filesystem::path& path, std::ios::openmode mode,
                   std::string_view text) {
  if (path.empty()) return {};
  std::ofstream file(path, mode);
  if (file << text << std::flush) return {};
  return Error(Code::kIoError, "cannot write the report {}: {}", path.string(),
               std::generic_category().message(errno));
}

}  // namespace

Result<bool> RunBench(const Workload& workload, const std::string& addresses,
                      const BenchOptions& options, std::ostream& out) {
  // A bad path should not cost a whole run.
  UPWELL_TRY(WriteReport(options.report, std::ios::app, ""));
  UPWELL_LET(cluster, Cluster::Connect(addresses, options.connect));
  UPWELL_LET(array, Preload(cluster, workload, options));

  Ledger ledger(workload);
  UPWELL_LET(trace, Replay(workload, addresses, options, ledger));
  const Result<std::int64_t> lost = CountLostCells(array, ledger, options);
  trace.read_back = lost.status();
  if (lost.ok()) trace.lost_cells = *lost;

  Figures figures = FiguresOf(workload, trace);
  figures["declared"] = options.declared;
  out << ReportText(figures);
  if (options.json) out << figures.dump(-1, ' ', false, Figures::error_handler_t::replace) << '\n';
  out.flush();
  UPWELL_TRY(WriteReport(options.report, std::ios::trunc, ReportPage(figures)));
  return IsClean(figures);
}

}  // namespace upwell::bench
