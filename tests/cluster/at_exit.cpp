// Makes the same calls in `main` and, once `exit` has begun, in a global's destructor.
#include <upwell/upwell.h>
#include <upwell/upwell_c.h>

#include <cstdio>
#include <cstdlib>
#include <string>

namespace {

void Must(upwell_code code) {
  if (code == UPWELL_OK) return;
  std::fprintf(stderr, "%s\n", upwell_error());
  std::_Exit(1);
}

struct Output {
  ~Output() { Save(1); }

  void Save(int step) const {
    upwell_cluster* cluster = nullptr;
    upwell_group* run = nullptr;
    upwell_array* packed = nullptr;
    upwell_transaction* part = nullptr;
    Must(upwell_connect(nullptr, 0, &cluster));
    if (upwell_open(cluster, "no_such_array", &packed) != UPWELL_OK) std::puts(upwell_error());
    Must(upwell_group_open(cluster, name.c_str(), &run));
    Must(upwell_open(cluster, (name + "/packed").c_str(), &packed));
    Must(upwell_transaction_begin(cluster, &part));
    const short cell = 1;
    const upwell_box box = {.rank = 2, .start = {step, 0}, .count = {1, 1}};
    Must(upwell_transaction_write(part, packed, &box, "int16", &cell, sizeof cell));
    Must(upwell_transaction_append(part, run, step, 6 * step));
    Must(upwell_transaction_commit(part));
    Must(upwell_group_retain(run, 5));
  }

  std::string name;
} output;

}  // namespace

int main(int, char** words) {
  output.name = words[1];
  const auto cluster = upwell::Cluster::Connect(std::getenv("UPWELL_CLUSTER"));
  const auto packed = cluster->CreateArray({.name = output.name + "/packed",
                                            .shape = {0, 2},
                                            .dtype = "int16",
                                            .dims = {"time", "x"},
                                            .attributes = {{"_FillValue", "-99"}}});
  if (!packed.ok()) std::_Exit(1);
  output.Save(0);
}
