// Prints the bytes of the calls in a JSON file, for .ci/schema.
#include <google/protobuf/util/json_util.h>

#include <fstream>
#include <iostream>
#include <sstream>

#include "catena/v1/catena.grpc.pb.h"

int main(int, char** argv) {
  std::stringstream json;
  json << std::ifstream(argv[1]).rdbuf();
  catena::v1::Calls calls;
  if (auto status = google::protobuf::util::JsonStringToMessage(json.str(), &calls); !status.ok()) {
    std::cerr << status << "\n";
    return 1;
  }
  return !calls.SerializeToOstream(&std::cout);
}
