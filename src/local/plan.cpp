#include "local/plan.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "os/files.h"

namespace upwell {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalPlan::EtcdMember, client_port, peer_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalPlan::Node, id, port, http_port, drained)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalPlan, etcd_founded, formed, founders, racks, tls, etcd,
                                   nodes)

namespace {

constexpr int kFormat = 1;
constexpr std::string_view kFileName = "cluster.json";

}  // namespace

Result<LocalPlan> LocalPlan::Load(const std::filesystem::path& dir) {
  const std::filesystem::path path = dir / kFileName;
  if (!std::filesystem::exists(path)) {
    return Error(Code::kNotFound, "{} holds no cluster; `upwell up` makes one", dir.string());
  }
  try {
    const auto json = nlohmann::json::parse(std::ifstream(path));
    if (json.at("format") != kFormat) {
      return Error(Code::kIoError, "{} has format {}; use the Upwell that wrote it", path.string(),
                   json.at("format").dump());
    }
    auto plan = json.get<LocalPlan>();
    if (plan.etcd.size() >= kEtcdMembers && !plan.nodes.empty()) return plan;
    return Error(Code::kDataLoss, "{} is damaged: it lacks nodes or etcd members", path.string());
  } catch (const nlohmann::json::exception& error) {
    return Error(Code::kDataLoss, "{} is unreadable or damaged: {}", path.string(), error.what());
  }
}

Status LocalPlan::Save(const std::filesystem::path& dir) const {
  nlohmann::json json = *this;
  json["format"] = kFormat;
  return ReplaceFile(dir / kFileName, json.dump(2) + "\n");
}

std::vector<std::string> LocalPlan::Addresses() const {
  std::vector<std::string> addresses;
  for (const Node& node : nodes) {
    if (!node.drained) addresses.push_back(LoopbackAddress(node.port));
  }
  return addresses;
}

std::string LocalPlan::AddressList() const { return fmt::to_string(fmt::join(Addresses(), ",")); }

std::string LoopbackAddress(int port) { return fmt::format("127.0.0.1:{}", port); }

}  // namespace upwell
