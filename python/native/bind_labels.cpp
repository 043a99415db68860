// Binds the rule that tells labels from the arrays that they label.
#include "bindings.h"
#include "grid/labels.h"

namespace upwell::python {

void BindLabels(nanobind::module_& module) {
  module.def("labelled_arrays",
             [](std::vector<ArraySpec> arrays, std::map<std::string, Attributes> groups) {
               return LabelledArrays({std::move(arrays), std::move(groups)});
             });
}

}  // namespace upwell::python
