import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.*;
import com.google.protobuf.DescriptorProtos.*;
import java.io.*;
import java.nio.file.*;
import org.apache.flink.api.common.serialization.Encoder;
import org.apache.flink.connector.file.sink.FileSink;

public final class Protos implements Encoder<String> {
  String variant;
  transient Descriptors.Descriptor type;
  transient ObjectMapper json;

  static FileDescriptorProto schema() {
    var copy = DescriptorProto.newBuilder().setName("Copy");
    copy.addFieldBuilder()
        .setName("card")
        .setNumber(1)
        .setType(FieldDescriptorProto.Type.TYPE_STRING);
    copy.addFieldBuilder().setName("id").setNumber(2).setType(FieldDescriptorProto.Type.TYPE_INT64);
    copy.addFieldBuilder()
        .setName("cents")
        .setNumber(3)
        .setType(FieldDescriptorProto.Type.TYPE_INT64);
    copy.getFieldBuilderList()
        .forEach(field -> field.setLabel(FieldDescriptorProto.Label.LABEL_OPTIONAL));
    return FileDescriptorProto.newBuilder()
        .setName("copy.proto")
        .setSyntax("proto3")
        .addMessageType(copy)
        .build();
  }

  public void encode(String row, OutputStream file) throws IOException {
    if (type == null) {
      try {
        type =
            Descriptors.FileDescriptor.buildFrom(schema(), new Descriptors.FileDescriptor[0])
                .getMessageTypes()
                .get(0);
      } catch (Descriptors.DescriptorValidationException e) {
        throw new IOException(e);
      }
      json = new ObjectMapper();
    }
    var payment = json.readTree(row);
    var message =
        DynamicMessage.newBuilder(type)
            .setField(type.findFieldByNumber(1), payment.get("card").asText())
            .setField(type.findFieldByNumber(2), payment.get("id").asLong())
            .setField(type.findFieldByNumber(3), payment.get("cents").asLong())
            .build();
    switch (variant) {
      case "bare" -> message.writeTo(file);
      case "delimited" -> message.writeDelimitedTo(file);
      default -> file.write((row + "\n").getBytes("UTF-8"));
    }
  }

  public static final class Real {
    public static void main(String[] arguments) throws IOException {
      Files.write(
          Path.of("copy.desc"),
          FileDescriptorSet.newBuilder().addFile(schema()).build().toByteArray());
      for (String variant : new String[] {"bare", "delimited"}) {
        Protos encoder = new Protos();
        encoder.variant = variant;
        var file = new ByteArrayOutputStream();
        for (int id = 1; id <= 3; id++)
          encoder.encode("{\"card\":\"a\",\"cents\":5,\"id\":" + id + "}", file);
        var in = new ByteArrayInputStream(file.toByteArray());
        int rows = 0;
        for (; in.available() > 0; rows++) {
          if (variant.equals("bare")) DynamicMessage.parseFrom(encoder.type, in);
          else DynamicMessage.newBuilder(encoder.type).mergeDelimitedFrom(in);
        }
        System.out.println("Real reader, " + variant + ": " + rows + " of 3 rows");
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    Protos encoder = new Protos();
    encoder.variant = arguments[0];
    var payments = In.payments();
    payments
        .sinkTo(
            FileSink.forRowFormat(new org.apache.flink.core.fs.Path("file:///lake/copies"), encoder)
                .build())
        .uid("copies");
    payments.getExecutionEnvironment().execute();
  }
}
