// Tells the processes of one parallel job from those of another.
#pragma once

#include <string>

namespace upwell {

// The same in all the processes that one launcher started together. Empty without a launcher.
std::string LaunchOfProcess();

}  // namespace upwell
