// The command line of the storage measurements. measure_storage.py drives it.
#include <CLI/CLI.hpp>

#include "measurements.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  using namespace upwell::storage_bench;
  Options options;
  CLI::App app("Measures Upwell's storage tiers on their own");
  app.require_subcommand(1)->fallthrough();
  app.add_option("--block-bytes", options.block_bytes)->check(CLI::PositiveNumber);
  app.add_option("--total-bytes", options.total_bytes)->check(CLI::PositiveNumber);
  app.add_option("--callers", options.callers)->check(CLI::PositiveNumber);
  app.add_option("--shards", options.shards)->check(CLI::PositiveNumber);
  app.add_option("--chunks-per-shard", options.chunks_per_shard)->check(CLI::PositiveNumber);
  app.add_option("--stored-every", options.stored_every)->check(CLI::PositiveNumber);
  auto add = [&](const char* name, void (*measure)(const Options&)) {
    CLI::App* command = app.add_subcommand(name);
    command->add_option("path", options.path)->required();
    command->callback([&options, measure] { measure(options); });
  };
  add("codecs", MeasureCodecs);
  add("journal", MeasureJournal);
  add("cache", MeasureCache);
  add("generate-index", GenerateIndex);
  add("index", MeasureIndex);
  add("fill-archive", FillArchive);
  CLI11_PARSE(app, argc, argv);
}
