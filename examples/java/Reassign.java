import com.google.gson.Gson;
import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Moves a shipment to another truck through qgraph's HTTP API, exactly once, despite conflicts and failed servers.
 *
 * <p>Usage: {@code java -cp gson.jar Reassign.java SHIPMENT_KEY TRUCK_KEY URL...}
 */
public final class Reassign {
  private static final int MAX_ATTEMPTS = 100;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(12); // above the server's own 10 s

  private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<String> urls;
  private int serverIndex;

  private Reassign(List<String> urls) {
    this.urls = urls;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length < 3) {
      System.err.println("usage: Reassign SHIPMENT_KEY TRUCK_KEY URL...");
      System.exit(2);
    }
    new Reassign(List.of(arguments).subList(2, arguments.length)).reassignLoad(arguments[0], arguments[1]);
    System.out.println(arguments[0] + " is on " + arguments[1]);
  }

  /** Reads, decides, and commits on the condition that nothing that it read has changed. */
  private void reassignLoad(String shipmentKey, String targetKey) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; waitBeforeRetry(attempt++)) {
      JsonObject shipment = requireExistence(getObjects(shipmentKey).get(0));
      String sourceKey = findRef(shipment, "truck");
      if (sourceKey.equals(targetKey)) {
        return;
      }
      // One request reads one state. With the shipment in it, an error below cannot come from two.
      List<JsonObject> objects = getObjects(shipmentKey, sourceKey, targetKey);
      if (!objects.get(0).equals(shipment)) {
        continue;
      }
      List<JsonObject> trucks = List.of(requireExistence(objects.get(1)), requireExistence(objects.get(2)));
      long weightKg = getNumber(shipment, "weightKg");
      var conditions = List.of(requireVersion(shipment), requireVersion(trucks.get(0)), requireVersion(trucks.get(1)));
      var operations = List.of(
          changeLoad(trucks.get(0), -weightKg),
          changeLoad(trucks.get(1), weightKg),
          Map.of("removeRef", Map.of("key", shipmentKey, "ref", Map.of("label", "truck", "key", sourceKey))),
          Map.of("addRef", Map.of("key", shipmentKey, "ref", Map.of("label", "truck", "key", targetKey))));
      if (tryCommit(conditions, operations)) {
        return;
      }
    }
    throw new IOException("not committed after " + MAX_ATTEMPTS + " attempts");
  }

  /** Returns false if the request has not committed and never will, but a new one may. */
  private boolean tryCommit(List<?> conditions, List<?> operations) throws IOException, InterruptedException {
    String key = UUID.randomUUID().toString();
    JsonObject response = sendOnce("commit", Map.of("idempotencyKey", key, "conditions", conditions, "operations", operations));
    if (response != null && !response.has("code")) {
      return true;
    }
    if (response != null && isDefinite(response)) {
      if (isTransient(response) || response.get("code").getAsString().equals("aborted")) {
        return false;
      }
      throw new IOException("not committed: " + response.get("message").getAsString());
    }
    try {
      return sendUntilAnswered("resolve", Map.of("idempotencyKey", key)).get("committed").getAsBoolean();
    } catch (IOException cause) {
      throw new IOException("the outcome is unknown; resolve the idempotency key " + key, cause);
    }
  }

  private List<JsonObject> getObjects(String... keys) throws IOException, InterruptedException {
    JsonArray objects = sendUntilAnswered("get", Map.of("keys", keys)).getAsJsonArray("objects");
    return objects.asList().stream().map(element -> element.getAsJsonObject()).toList();
  }

  private static JsonObject requireExistence(JsonObject object) throws IOException {
    if (!object.get("exists").getAsBoolean()) {
      throw new IOException(object.get("key") + " does not exist");
    }
    return object;
  }

  /** Repeats a request that is safe to repeat. */
  private JsonObject sendUntilAnswered(String method, Object request) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; waitBeforeRetry(attempt++)) {
      JsonObject response = sendOnce(method, request);
      if (response != null && !response.has("code")) {
        return response;
      }
      if (response != null && !isTransient(response)) {
        throw new IOException(response.get("message").getAsString());
      }
    }
    throw new IOException("none of " + urls + " has answered " + method);
  }

  /** Returns the response or the error's body, or null if there is none. After a failure, the next server is used. */
  private JsonObject sendOnce(String method, Object request) throws InterruptedException {
    var body = HttpRequest.BodyPublishers.ofString(new Gson().toJson(request));
    var post = HttpRequest.newBuilder(URI.create(urls.get(serverIndex) + "/v1/" + method)).timeout(REQUEST_TIMEOUT).POST(body);
    try {
      HttpResponse<String> response = http.send(post.build(), HttpResponse.BodyHandlers.ofString());
      JsonObject message = JsonParser.parseString(response.body()).getAsJsonObject();
      if (response.statusCode() == 200 || message.has("code") && !isTransient(message)) {
        return message;
      }
      serverIndex = (serverIndex + 1) % urls.size();
      return message.has("code") ? message : null;
    } catch (IOException | JsonParseException | IllegalStateException noResponse) {
      serverIndex = (serverIndex + 1) % urls.size();
      return null;
    }
  }

  private static boolean isDefinite(JsonObject error) {
    return error.has("details") && error.getAsJsonArray("details").get(0).getAsJsonObject()
        .getAsJsonObject("debug").get("outcome").getAsString().equals("OUTCOME_NOT_COMMITTED");
  }

  private static boolean isTransient(JsonObject error) {
    return List.of("unavailable", "resource_exhausted", "deadline_exceeded", "unknown").contains(error.get("code").getAsString());
  }

  private static Map<String, Object> requireVersion(JsonObject object) {
    return Map.of("key", object.get("key"), "version", object.get("version"));
  }

  private static Map<String, Object> changeLoad(JsonObject truck, long deltaKg) {
    var replacement = Map.of("op", "replace", "path", "/loadKg", "value", getNumber(truck, "loadKg") + deltaKg);
    return Map.of("patch", Map.of("key", truck.get("key"), "operations", List.of(replacement)));
  }

  private static long getNumber(JsonObject object, String name) {
    return JsonParser.parseString(object.get("value").getAsString()).getAsJsonObject().get(name).getAsBigDecimal().longValueExact();
  }

  private static String findRef(JsonObject object, String label) throws IOException {
    for (var ref : object.getAsJsonArray("refs")) {
      if (ref.getAsJsonObject().get("label").getAsString().equals(label)) {
        return ref.getAsJsonObject().get("key").getAsString();
      }
    }
    throw new IOException(object.get("key") + " has no reference with label " + label);
  }

  private static void waitBeforeRetry(int attempt) throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextLong(Math.min(500, 4L << Math.min(attempt, 7))));
  }
}
