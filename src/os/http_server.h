// A small HTTP server for GET requests, one to a connection.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/scope.h"
#include "host/tcp.h"

namespace upwell {

struct HttpRequest {
  std::string path;
  std::string token;  // From "Authorization: Bearer".
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string type = "text/plain; charset=utf-8";
};

using HttpHandler = std::function<Task<HttpResponse>(HttpRequest)>;

// Runs until it is cancelled. Slow or silent clients cannot keep others out.
Task<> ServeHttp(StreamListener& listener, HttpHandler handler);

}  // namespace upwell
