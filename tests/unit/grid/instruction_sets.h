// Repeats a check with each set of vector instructions that this processor has.
#pragma once

#include <gtest/gtest.h>

#include "grid/bundles.h"

namespace upwell {

template <typename Check>
void WithEachInstructionSet(Check check) {
  for (std::size_t set = BundleCoder::VectorSets(); set-- > 0;) {
    SCOPED_TRACE(set);
    BundleCoder::UseVectorSet(set);
    check();
  }
}

}  // namespace upwell
