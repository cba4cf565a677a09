import catena.v1.Calls;
import com.google.protobuf.util.JsonFormat;
import java.nio.file.Files;
import java.nio.file.Path;

/** Prints the bytes of the calls in a JSON file, for .ci/schema. */
public class Check {
  public static void main(String[] args) throws Exception {
    Calls.Builder calls = Calls.newBuilder();
    JsonFormat.parser().merge(Files.readString(Path.of(args[0])), calls);
    calls.build().writeTo(System.out);
    System.out.flush();
  }
}
