#include "client/write/launcher.h"

#include <cstdlib>
#include <string_view>

namespace upwell {
namespace {

std::string Setting(const char* name) {
  const char* value = secure_getenv(name);
  // torchrun calls every run "none", unless it is given a name.
  const bool is_set = value != nullptr && *value != '\0' && std::string_view(value) != "none";
  return is_set ? std::string(name) + "=" + value + " " : "";
}

std::string FirstOf(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (std::string setting = Setting(name); !setting.empty()) return setting;
  }
  return "";
}

}  // namespace

std::string LaunchOfProcess() {
  // The parts of a heterogeneous Slurm job have job ids of their own.
  const std::string job = FirstOf(
      {"SLURM_JOB_ID_HET_GROUP_0", "SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "FLUX_JOB_ID"});
  const std::string launch = FirstOf({"PMIX_NAMESPACE", "OMPI_MCA_ess_base_jobid", "PALS_APID",
                                      "ALPS_APP_ID", "PMI_KVSNAME", "TORCHELASTIC_RUN_ID"});
  // mpiexec may start its remote ranks in a Slurm step, and its local ones outside it.
  const bool is_mpiexec = !FirstOf({"MPI_LOCALNRANKS", "OMPI_COMM_WORLD_SIZE"}).empty();
  // The elements of an LSF job array share their id. Other jobs have the index 0, or none.
  const std::string index = Setting("LSB_JOBINDEX");
  const std::string element = index == "LSB_JOBINDEX=0 " ? "" : index;
  return job + element + (launch.empty() && !is_mpiexec ? Setting("SLURM_STEP_ID") : launch);
}

}  // namespace upwell
