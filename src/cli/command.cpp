// Parses the command line. CLI11 is slow to compile, so only this file includes it.
#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>

#include "base/status.h"

namespace upwell {
namespace {

constexpr int kExitFailed = 1;
constexpr int kExitBadUsage = 2;

void Declare(CLI::App& app, const Command& command, Arguments& arguments) {
  CLI::App* declared = app.add_subcommand(command.name, command.summary);
  declared->footer("Example:\n  " + command.example)->group("Commands");
  for (const Option& option : command.options) {
    const auto keep = [&arguments, key = option.key()](const std::string& value) {
      arguments[key] = value;
    };
    if (option.kind == Option::kFlag) {
      declared->add_flag_callback(option.name, [keep] { keep("on"); }, option.help);
    } else {
      declared->add_option_function<std::string>(option.name, keep, option.help)
          ->type_name(option.name.starts_with('-') ? "VALUE" : "")
          ->required(option.kind == Option::kRequired)
          ->multi_option_policy(option.name.starts_with('-') ? CLI::MultiOptionPolicy::TakeLast
                                                             : CLI::MultiOptionPolicy::Throw);
    }
  }
}

Status Run(const Command& command, const Arguments& arguments) {
  try {
    return command.run(arguments);
  } catch (const std::system_error& error) {  // As from std::filesystem, which names the path.
    return {Code::kIoError, error.what()};
  }
}

}  // namespace

int RunCommandLine(const std::vector<Command>& commands, int argc, char** argv) {
  CLI::App app("Upwell: a distributed store for huge multi-dimensional arrays.", "upwell");
  app.set_version_flag("--version", "upwell " UPWELL_VERSION);
  app.require_subcommand(0, 1);
  app.get_formatter()->column_width(30);
  Arguments arguments;
  for (const Command& command : commands) Declare(app, command, arguments);
  app.footer(
      "The Python package's `upwell` also has `import` and `export`.\n\n"
      "Example:\n  export UPWELL_CLUSTER=$(upwell up --dir ~/cluster)\n  upwell status");
  if (argc > 1 && (argv[1] == std::string("import") || argv[1] == std::string("export"))) {
    fmt::print(stderr, "`{}` comes with the Python package's `upwell`, as in .venv/bin/upwell\n",
               argv[1]);
    return kExitBadUsage;
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadUsage;
  }
  for (const Command& command : commands) {
    if (!app.got_subcommand(command.name)) continue;
    const Status status = Run(command, arguments);
    if (status.ok()) return 0;
    fmt::print(stderr, "upwell {}: {}\n", command.name, status.message());
    return status.code() == Code::kInvalidArgument ? kExitBadUsage : kExitFailed;
  }
  fmt::print(stderr, "{}", app.help());
  return kExitBadUsage;
}

}  // namespace upwell
