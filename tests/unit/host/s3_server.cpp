#include "unit/host/s3_server.h"

#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <thread>

#include "host/services/s3_bucket.h"

namespace upwell {

void UseS3Endpoint(const std::string& endpoint) {
  for (char** entry = environ; *entry != nullptr;) {
    const std::string text = *entry++;
    if (!text.starts_with("AWS_")) continue;
    unsetenv(text.substr(0, text.find('=')).c_str());
    entry = environ;
  }
  for (const char* name :
       {"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL_STS", "AWS_EC2_METADATA_SERVICE_ENDPOINT"}) {
    setenv(name, ("http://" + endpoint).c_str(), 1);
  }
  setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
  setenv("AWS_ACCESS_KEY_ID", "test-key", 1);
  setenv("AWS_SECRET_ACCESS_KEY", "test-secret", 1);
  setenv("AWS_CONFIG_FILE", "/dev/null", 1);
  setenv("AWS_SHARED_CREDENTIALS_FILE", "/dev/null", 1);
  setenv("no_proxy", "*", 1);
}

bool S3Server::Installed() { return std::system("command -v weed >/dev/null") == 0; }

S3Server::S3Server(const std::string& bucket) {
  std::ofstream(directory_ / "users.json") << R"({"identities": [{"name": "test",
      "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}],
      "actions": ["Admin", "Read", "Write", "List"]}]})";
  std::vector<std::string> command = {"weed",
                                      "server",
                                      "-s3",
                                      "-dir=" + (directory_ / "").native(),
                                      "-s3.config=" + (directory_ / "users.json").native(),
                                      "-filer.localSocket=" + (directory_ / "filer.sock").native(),
                                      "-s3.localSocket=" + (directory_ / "s3.sock").native(),
                                      "-ip=127.0.0.1",
                                      "-ip.bind=127.0.0.1",
                                      "-s3.ip.bind=127.0.0.1",
                                      "-s3.port.iceberg=0",
                                      "-master.telemetry=false",
                                      "-master.raftHashicorp",
                                      "-master.volumeSizeLimitMB=128",
                                      "-volume.max=32",
                                      "-volume.minFreeSpace=0"};
  for (const char* service : {"master", "volume", "filer", "s3"}) {
    command.push_back(fmt::format("-{}.port.grpc={}", service, ports_.emplace_back().number()));
    command.push_back(fmt::format("-{}.port={}", service, ports_.emplace_back().number()));
  }
  UseS3Endpoint(ports_.back().address());
  process_.emplace(std::move(command), directory_ / "log");

  const TestLoop loop;
  const auto client = Must(S3Bucket::Open(*loop, bucket));
  for (const MonotonicTime deadline = BootTime() + 90s;; std::this_thread::sleep_for(100ms)) {
    const auto made = loop->Run(client->Send({"PUT"}));
    if (made.ok() && made->status == 200) return;
    UPWELL_CHECK(BootTime() < deadline, "{}", Must(ReadWholeFile(directory_ / "log")));
  }
}

}  // namespace upwell
