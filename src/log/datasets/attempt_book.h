// The sheets of all arrays whose attempts one change bears on, and the runs that they lie in.
#pragma once

#include <map>
#include <vector>

#include "log/datasets/attempt_sheet.h"

namespace upwell {

// Both catalogs must outlive it. Most changes open no run, which would read all its attributes.
class AttemptBook {
 public:
  struct Run {
    RunRoles roles;
    std::vector<AttemptSheet*> sheets = {};  // Empty until it is opened. Each then has its role.
  };

  AttemptBook(const Catalog& before, const Catalog& after) : before_(before), after_(after) {}

  const Catalog& after() const { return after_; }

  // Null if nobody has asked for it yet.
  AttemptSheet* Find(const Series& series);
  AttemptSheet& SheetOf(const Series& series);
  Run& RunOf(const Series& series);
  // Gives all its arrays sheets, and brings those up to date with what the run has published.
  Run& Open(Run& run);
  Run& OpenRunOf(const Series& series) { return Open(RunOf(series)); }

  Renewal::Plan Finish() const;

 private:
  AttemptSheet& Add(const Series& series);

  const Catalog& before_;
  const Catalog& after_;
  std::map<Renewal::Place, AttemptSheet> sheets_;
  std::map<RunRoles::Key, Run> runs_;
};

// The array's member or run has published those steps, which ends their restart. A late variable's
// cells come back with them unless the model has written since.
void Conclude(AttemptSheet& sheet, const RangeSet& steps);

}  // namespace upwell
