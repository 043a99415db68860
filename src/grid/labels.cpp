#include "grid/labels.h"

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "grid/attribute_text.h"

namespace upwell {
namespace {

constexpr auto kNamingKeys = {"bounds", "climatology", "coordinates", "grid_mapping"};

std::string GroupOf(const std::string& name) {
  const std::size_t slash = name.rfind('/');
  return slash == std::string::npos ? "" : name.substr(0, slash);
}

std::string LastPartOf(const std::string& name) { return name.substr(name.rfind('/') + 1); }

bool LiesAlong(const ArraySpec& spec, const std::string& dim) {
  return !spec.scalar && std::ranges::count(spec.dims, dim) > 0;
}

std::vector<std::string> NamesIn(const Attributes& attributes, const std::string& key) {
  if (!attributes.contains(key)) return {};
  std::vector<std::string> names;
  std::istringstream text(TextOf(attributes, key));
  for (std::string name; text >> name;) {
    if (name.ends_with(':')) name.pop_back();  // As in the grid mapping "crs: x y".
    names.push_back(name);
  }
  return names;
}

// Follows the names that attributes give.
class LabelFinder {
 public:
  explicit LabelFinder(const DatasetSpec& dataset) : dataset_(dataset) {
    for (const ArraySpec& spec : dataset.arrays) arrays_[spec.name] = &spec;
  }

  // As in netCDF, a name means the nearest array, from `group` upwards. A file's root may have
  // become any group, so an absolute path is sought in the same way.
  const ArraySpec* Find(std::string group, const std::string& name) const {
    for (;; group = GroupOf(group)) {
      std::string path = group.empty() ? name : group + "/" + name;
      if (name.find('/') != std::string::npos)
        path = std::filesystem::path(path).lexically_normal().relative_path();
      if (const auto found = arrays_.find(path); found != arrays_.end()) return found->second;
      if (group.empty()) return nullptr;
    }
  }

  void AddNamed(const std::string& group, const Attributes& attributes, const std::string& key,
                std::set<std::string>& named) const {
    for (const std::string& name : NamesIn(attributes, key)) {
      if (const ArraySpec* found = Find(group, name)) named.insert(found->name);
    }
  }

  std::set<std::string> NamedAs(std::initializer_list<const char*> keys) const {
    std::set<std::string> named;
    for (const char* key : keys) {
      for (const auto& [group, attributes] : dataset_.groups)
        AddNamed(group, attributes, key, named);
      for (const ArraySpec& spec : dataset_.arrays)
        AddNamed(GroupOf(spec.name), spec.attributes, key, named);
    }
    return named;
  }

 private:
  const DatasetSpec& dataset_;
  std::map<std::string, const ArraySpec*> arrays_;
};

}  // namespace

bool NamesLabels(const Attributes& attributes) {
  return std::ranges::any_of(kNamingKeys,
                             [&](const char* key) { return attributes.contains(key); });
}

std::set<std::string> LabelNamesIn(const Attributes& attributes) {
  std::set<std::string> names;
  for (const char* key : kNamingKeys) {
    for (const std::string& name : NamesIn(attributes, key)) names.insert(LastPartOf(name));
  }
  return names;
}

bool HoldsTimes(const ArraySpec& spec) {
  return spec.dtype.starts_with("datetime") ||
         TextOf(spec.attributes, "units").find(" since ") != std::string::npos;
}

std::set<std::string> AllLabels(const DatasetSpec& dataset) {
  auto labels = LabelFinder(dataset).NamedAs(kNamingKeys);
  for (const ArraySpec& spec : dataset.arrays) {
    if (LiesAlong(spec, LastPartOf(spec.name))) labels.insert(spec.name);
  }
  return labels;
}

std::map<std::string, std::vector<std::string>> LabelledArrays(const DatasetSpec& dataset) {
  const LabelFinder finder(dataset);
  const auto bounds = finder.NamedAs({"bounds", "climatology"});
  const std::set<std::string> all = AllLabels(dataset);
  std::map<std::string, std::vector<std::string>> labelled;
  std::map<std::string, std::vector<const ArraySpec*>> labels_in;
  for (const ArraySpec& spec : dataset.arrays) {
    if (all.contains(spec.name)) {
      labelled[spec.name];
      labels_in[GroupOf(spec.name)].push_back(&spec);
    }
  }
  const auto labels = [&](const ArraySpec& label, const ArraySpec& spec) {
    // The last dimension of bounds counts corners, and that of netCDF's text counts letters.
    const bool has_own_dim = bounds.contains(label.name) || label.dtype == "S1";
    const auto shared = label.scalar ? 0 : std::ssize(label.dims) - (has_own_dim ? 1 : 0);
    if (shared <= 0) return !labelled.contains(spec.name);
    return &label != &spec && std::all_of(label.dims.begin(), label.dims.begin() + shared,
                                          [&](const auto& dim) { return LiesAlong(spec, dim); });
  };
  for (const ArraySpec& spec : dataset.arrays) {
    for (std::string group = spec.name; !group.empty();) {
      group = GroupOf(group);
      for (const ArraySpec* label : labels_in[group]) {
        if (labels(*label, spec) &&
            finder.Find(GroupOf(spec.name), LastPartOf(label->name)) == label) {
          labelled[label->name].push_back(spec.name);
        }
      }
    }
  }
  return labelled;
}

std::set<std::string> StepLabels(const DatasetSpec& dataset, const std::string& dim) {
  const LabelFinder finder(dataset);
  const auto coordinates = finder.NamedAs({"coordinates"});
  std::set<std::string> named;
  for (const ArraySpec& spec : dataset.arrays) {
    const bool is_coordinate = spec.dims.size() == 1 || coordinates.contains(spec.name);
    if (!LiesAlong(spec, dim)) continue;
    if (LastPartOf(spec.name) != dim && !(is_coordinate && HoldsTimes(spec))) continue;
    named.insert(spec.name);
    for (const char* key : {"bounds", "climatology"})
      finder.AddNamed(GroupOf(spec.name), spec.attributes, key, named);
  }
  std::erase_if(named, [&](const auto& name) { return !LiesAlong(*finder.Find("", name), dim); });
  return named;
}

}  // namespace upwell
