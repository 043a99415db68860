// Tests of reading CPU quotas, on copies of the files that the kernel shows.
#include "host/cores.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "unit/host/support.h"

namespace upwell {
namespace {

class CpuQuota : public testing::Test {
 protected:
  void Put(const std::string& name, const std::string& text) {
    std::filesystem::create_directories((scratch_ / name).parent_path());
    std::ofstream(scratch_ / name, std::ios::app) << text << '\n';
  }
  void Mount(const std::string& root, const std::string& point, const std::string& kind) {
    Put("self/mountinfo",
        fmt::format("37 36 0:33 {} {} rw shared:9 - {}", root, (scratch_ / point).native(), kind));
  }
  void PutOldQuota(const std::string& group, int quota_us) {
    Put(group + "/cpu.cfs_quota_us", std::to_string(quota_us));
    Put(group + "/cpu.cfs_period_us", "100000");
  }
  std::optional<std::size_t> Cores() { return QuotaCores(scratch_ / "self"); }

 private:
  ScratchDirectory scratch_;
};

TEST_F(CpuQuota, IsTheTightestAboveTheProcessRoundedUp) {
  Put("self/cgroup", "0::/slurm/job:7/step");
  Mount("/", "fs", "cgroup2 cgroup2 rw");
  EXPECT_EQ(Cores(), std::nullopt);
  Put("fs/slurm/job:7/step/cpu.max", "max 100000");
  Put("fs/slurm/other/cpu.max", "100000 100000");
  EXPECT_EQ(Cores(), std::nullopt);
  Put("fs/slurm/job:7/cpu.max", "800000 100000");
  EXPECT_EQ(Cores(), 8);
  Put("fs/slurm/cpu.max", "125000 50000");
  EXPECT_EQ(Cores(), 3);
}

TEST_F(CpuQuota, OfAContainerIsAtTheRootOfItsNamespace) {
  Put("self/cgroup", "0::/");
  Mount("/", "my\\040fs", "cgroup2 cgroup rw");
  Put("my fs/cpu.max", "20000 100000");
  EXPECT_EQ(Cores(), 1);
}

TEST_F(CpuQuota, ComesFromVersionOneIfThatHasTheController) {
  Put("self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/job/step\n0::/job");
  Mount("/", "unified", "cgroup2 cgroup2 rw");
  Mount("/", "cpuset", "cgroup cgroup rw,cpuset");
  Mount("/", "cpu", "cgroup cgroup rw,cpu,cpuacct");
  PutOldQuota("cpu", -1);
  PutOldQuota("cpu/other", 100'000);
  PutOldQuota("cpu/job/step", -1);
  EXPECT_EQ(Cores(), std::nullopt);
  PutOldQuota("cpu/job", 400'000);
  EXPECT_EQ(Cores(), 4);
}

TEST_F(CpuQuota, IsFoundWhereOnlyAPartOfTheHierarchyIsMounted) {
  Put("self/cgroup", "4:cpu:/docker/abc/worker");
  Mount("/docker/xyz", "theirs", "cgroup cgroup rw,cpu");
  Mount("/docker/abc", "cpu", "cgroup cgroup rw,cpu");
  PutOldQuota("theirs", 100'000);
  PutOldQuota("cpu", 600'000);
  EXPECT_EQ(Cores(), 6);
  PutOldQuota("cpu/worker", 200'000);
  EXPECT_EQ(Cores(), 2);
}

TEST_F(CpuQuota, IsNoneWithoutCgroups) { EXPECT_EQ(Cores(), std::nullopt); }

}  // namespace
}  // namespace upwell
