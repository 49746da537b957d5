// A load-shedding agent in C. It votes to shed while the grid's frequency is low, and opens its breaker on each order that
// `qmesh orders` has verified. A file stands for the breaker, and gains a line for each trip.
//
//     cc -Wall -o agent agent.c -lcurl -ljansson -pthread
//     QMESH_CREDENTIAL=... ./agent api.sock hertz.txt breaker.txt qmesh orders main --api unix:api.sock --network ID --state orders.state --body "feeder 7"
#define _GNU_SOURCE
#include <curl/curl.h>
#include <err.h>
#include <fcntl.h>
#include <jansson.h>
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static const double low_hertz = 49.2;
static const long long fresh_ms = 1000;
static const char *socket_path, *meter_path, *breaker_path;

// One call of the JSON API. It returns NULL if the host is down, or refuses.
static json_t *call(const char *method, const json_t *request) {
  char url[80], *body = json_dumps(request, 0), *text = NULL;
  size_t size = 0;
  FILE *answer = open_memstream(&text, &size);
  struct curl_slist *headers = curl_slist_append(NULL, "Content-Type: application/json");
  CURL *curl = curl_easy_init();
  if (!body || !answer || !headers || !curl) errx(1, "out of memory");
  snprintf(url, sizeof url, "http://localhost/qmesh.v1.AgentService/%s", method);
  curl_easy_setopt(curl, CURLOPT_URL, url);
  curl_easy_setopt(curl, CURLOPT_UNIX_SOCKET_PATH, socket_path);
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
  curl_easy_setopt(curl, CURLOPT_XOAUTH2_BEARER, getenv("QMESH_CREDENTIAL"));
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, answer);
  curl_easy_setopt(curl, CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT, 40L);
  CURLcode result = curl_easy_perform(curl);
  fclose(answer);
  if (result != CURLE_OK) warnx("%s: %s", method, curl_easy_strerror(result));
  json_t *parsed = result == CURLE_OK ? json_loadb(text, size, JSON_ALLOW_NUL, NULL) : NULL;
  curl_easy_cleanup(curl);
  curl_slist_free_all(headers);
  free(body);
  free(text);
  return parsed;
}

static int is(const json_t *text, const char *word) { return json_is_string(text) && strcmp(json_string_value(text), word) == 0; }

// vote returns 0 if the host has not taken the ballot.
static int vote(const json_t *motion) {
  double hertz;
  FILE *meter = fopen(meter_path, "re");
  const char *choice = meter && fscanf(meter, "%lf", &hertz) == 1 ? (hertz < low_hertz ? "shed" : "hold") : NULL;
  if (meter) fclose(meter);
  size_t i;
  json_t *option, *chosen = NULL;
  json_array_foreach(json_object_get(motion, "options"), i, option) {
    if (choice && is(option, choice) && !json_is_true(json_object_get(motion, "ordered"))) chosen = option;
  }
  json_t *ballot = json_pack("{sO sO sO sO}", "authority", json_object_get(motion, "authority"), "slot", json_object_get(motion, "slot"),
                             "digest", json_object_get(motion, "digest"), chosen ? "option" : "abstain", chosen ? chosen : json_true());
  json_t *reply = ballot ? call("Vote", ballot) : NULL;
  int taken = reply != NULL;
  json_decref(reply);
  json_decref(ballot);
  return taken;
}

static void *keep_voting(void *poll) {
  for (;;) {
    size_t i;
    json_t *motion, *events = call("Poll", poll);
    int sound = events != NULL;
    json_array_foreach(json_object_get(events, "motions"), i, motion) sound &= vote(motion);
    if (sound) {
      json_object_set(poll, "cursor", json_object_get(events, "cursor"));
    } else {
      json_object_del(poll, "cursor"); // Without one, the open motions come again.
      usleep(200 * 1000);
    }
    json_decref(events);
  }
  return NULL;
}

static long long number(const json_t *order, const char *key) { return json_integer_value(json_object_get(order, key)); }
static int marked(const json_t *order, const char *key) { return json_is_true(json_object_get(order, key)); }

static const char *act(const json_t *order) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  long long now_ms = now.tv_sec * 1000LL + now.tv_nsec / 1000000, slot = number(order, "slot"), last = 0;
  // The line may have waited in the pipe, while this program was paused.
  if (now_ms >= number(order, "expires_ms") || llabs(now_ms - number(order, "sent_ms")) > fresh_ms) return "retry";
  if (marked(order, "superseded") || !is(json_object_get(order, "winner"), "shed")) {
    warnx("the breaker stays as it is: slot %lld is superseded, or no shed", slot);
    return "done";
  }
  FILE *breaker = fopen(breaker_path, "a+e");
  if (!breaker) return "retry";
  while (marked(order, "interrupted") && fscanf(breaker, "%lld", &last) == 1) continue;
  int failed = last != slot && fprintf(breaker, "%lld\n", slot) < 0;
  if (fclose(breaker) != 0 || failed) return "retry";
  warnx(last == slot ? "the breaker has had this trip already" : "OPENING the breaker");
  return "done";
}

// start runs a command as this program's child, and returns the two ends of its pipes.
static void start(char **command, FILE **from, FILE **to) {
  int in[2], out[2];
  posix_spawn_file_actions_t ends;
  if (pipe2(in, O_CLOEXEC) || pipe2(out, O_CLOEXEC) || posix_spawn_file_actions_init(&ends)) err(1, "pipe");
  posix_spawn_file_actions_adddup2(&ends, in[0], STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&ends, out[1], STDOUT_FILENO);
  if (posix_spawnp(NULL, command[0], &ends, NULL, command, environ)) errx(1, "%s cannot be started", command[0]);
  close(in[0]);
  close(out[1]);
  if (!(*from = fdopen(out[0], "r")) || !(*to = fdopen(in[1], "w"))) err(1, "fdopen");
  setlinebuf(*to);
}

int main(int argc, char **argv) {
  if (argc < 7 || !getenv("QMESH_CREDENTIAL")) errx(2, "usage: QMESH_CREDENTIAL=... agent SOCKET METER BREAKER qmesh orders AUTHORITY ...");
  socket_path = argv[1], meter_path = argv[2], breaker_path = argv[3];
  FILE *orders, *answers;
  start(argv + 4, &orders, &answers);
  pthread_t voter;
  json_t *poll = json_pack("{sb s[s] si}", "motions", 1, "authorities", argv[6], "waitMs", 30000);
  if (!poll || curl_global_init(CURL_GLOBAL_DEFAULT) || pthread_create(&voter, NULL, keep_voting, poll)) errx(1, "it cannot vote");

  char *line = NULL;
  for (size_t size = 0; getline(&line, &size, orders) > 0;) {
    json_t *event = json_loads(line, JSON_ALLOW_NUL, NULL);
    if (!event) break;
    if (is(json_object_get(event, "event"), "order")) {
      fprintf(answers, "%s\n", act(event));
    } else if (is(json_object_get(event, "event"), "missed")) {
      if (!marked(event, "superseded")) warnx("ALARM: missed the order of slot %lld", number(event, "slot"));
      fprintf(answers, "done\n");
    } else {
      fputs(line, stderr);
    }
    json_decref(event);
  }
  errx(1, "qmesh orders has ended");
}
