// Binds the rules that say which arrays and attributes give cells their meaning.
#include "bindings.h"
#include "grid/labels.h"
#include "grid/meaning.h"

namespace upwell::python {

void BindLabels(nanobind::module_& module) {
  module.def("meaning_of", MeaningOf);
  module.def("changed_meaning", ChangedMeaning);
  module.def("labelled_arrays",
             [](std::vector<ArraySpec> arrays, std::map<std::string, Attributes> groups) {
               return LabelledArrays({std::move(arrays), std::move(groups)});
             });
}

}  // namespace upwell::python
