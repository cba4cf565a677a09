// Prints the bytes of the calls in a JSON file, for .ci/schema.
using Google.Protobuf;

var calls = Catena.V1.Calls.Parser.ParseJson(System.IO.File.ReadAllText(args[0]));
using var output = System.Console.OpenStandardOutput();
calls.WriteTo(output);
