// Tells the arrays that say where cells lie from those that hold them, by the CF conventions.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "upwell/array_spec.h"

namespace upwell {

// Of each array, only its name, type, dimensions and attributes count.
struct DatasetSpec {
  std::vector<ArraySpec> arrays = {};
  std::map<std::string, Attributes> groups = {};
};

// A label is named after one of its dimensions, or an attribute names it as a coordinate, as bounds
// or as a grid mapping.
std::set<std::string> AllLabels(const DatasetSpec& dataset);

// Each of those, with the arrays that it labels: those that have its dimensions, in its own group
// and in the groups below that have nothing else of its name. A scalar labels no other label.
std::map<std::string, std::vector<std::string>> LabelledArrays(const DatasetSpec& dataset);

// The labels without which steps along `dim` would have no dates: its coordinate, times along it,
// and their bounds.
std::set<std::string> StepLabels(const DatasetSpec& dataset, const std::string& dim);

// Whether these attributes can make an array a label.
bool NamesLabels(const Attributes& attributes);
// The names by which they do so, without any path.
std::set<std::string> LabelNamesIn(const Attributes& attributes);

// Whether its cells are dates, or count time since one.
bool HoldsTimes(const ArraySpec& spec);

}  // namespace upwell
