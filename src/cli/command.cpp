// Parses the command line. CLI11 is slow to compile, so only this file includes it.
#include "cli/command.h"

#include <CLI/CLI.hpp>

#include "host/paths.h"

namespace upwell {
namespace {

constexpr int kExitFailed = 1;
constexpr int kExitBadUsage = 2;

CLI::App* Declare(CLI::App& app, const Command& command, Arguments& arguments) {
  const std::size_t space = command.name.find(' ');
  CLI::App* parent =
      space == std::string::npos ? &app : app.get_subcommand(command.name.substr(0, space));
  CLI::App* declared = parent->add_subcommand(command.name.substr(space + 1), command.summary);
  if (!command.run) declared->require_subcommand(1);
  declared->footer("Example:\n  " + command.example)->group("Commands");
  for (const Option& option : command.options) {
    const auto keep = [&arguments, key = option.key()](const std::string& value) {
      arguments[key] = value;
    };
    if (option.kind == Option::kFlag) {
      declared->add_flag_callback(option.name, [keep] { keep("on"); }, option.help);
    } else if (option.kind == Option::kRepeated) {
      const auto append = [&arguments, key = option.key()](const std::vector<std::string>& values) {
        for (const std::string& value : values) arguments[key] += value + '\0';
      };
      declared->add_option_function<std::vector<std::string>>(option.name, append, option.help)
          ->type_name("VALUE")
          ->allow_extra_args(!option.name.starts_with('-'));
    } else {
      declared->add_option_function<std::string>(option.name, keep, option.help)
          ->type_name(option.name.starts_with('-') ? "VALUE" : "")
          ->required(option.kind == Option::kRequired)
          ->multi_option_policy(option.name.starts_with('-') ? CLI::MultiOptionPolicy::TakeLast
                                                             : CLI::MultiOptionPolicy::Throw);
    }
  }
  return declared;
}

Status Run(const Command& command, Arguments arguments) {
  // A shell leaves `--dir=~/cluster` alone. Settings that are paths go through `AnchorPaths`.
  for (const char* key :
       {"config", "dest", "dir", "directory", "from", "out", "report", "workload"}) {
    if (!arguments.contains(key)) continue;
    UPWELL_LET(path, Blame(key, ExpandPath(arguments[key])));
    arguments[key] = std::move(path);
  }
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
  std::map<std::string, const CLI::App*> declared;
  for (const Command& command : commands) declared[command.name] = Declare(app, command, arguments);
  app.footer(
      "The Python package's `upwell` also has `import`, `attach`, `export`, `mirror` and "
      "`serve`.\n\n"
      "Example:\n  export UPWELL_CLUSTER=$(upwell up --dir ~/cluster)\n  upwell status");
  const std::string_view verb = argc > 1 ? argv[1] : "";
  if (verb == "import" || verb == "attach" || verb == "export" || verb == "mirror" ||
      verb == "serve") {
    fmt::print(stderr, "`{}` comes with the Python package's `upwell`, as in .venv/bin/upwell\n",
               verb);
    return kExitBadUsage;
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadUsage;
  }
  for (const Command& command : commands) {
    if (!command.run || !declared[command.name]->parsed()) continue;
    const Status status = Run(command, arguments);
    if (status.ok()) return 0;
    fmt::print(stderr, "upwell {}: {}\n", command.name, status.message());
    return status.code() == Code::kInvalidArgument ? kExitBadUsage : kExitFailed;
  }
  fmt::print(stderr, "{}", app.help());
  return kExitBadUsage;
}

}  // namespace upwell
