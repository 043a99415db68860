#include "api/named_labels.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

namespace upwell {
namespace {

TEST(NamedLabels, WorkInAChildThatWasForkedAmidTheirUse) {
  NamedLabels named;
  const std::vector<Edit> edits{edit::Rename{"a", "b"}};
  const std::jthread busy([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) named.NoteEdits(edits);
  });
  for (int forks = 0; forks < 100; ++forks) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(30);
      named.NoteEdits(edits);
      _exit(0);
    }
    int ending = -1;
    ASSERT_EQ(waitpid(child, &ending, 0), child);
    ASSERT_EQ(ending, 0) << "child " << forks;
  }
}

}  // namespace
}  // namespace upwell
