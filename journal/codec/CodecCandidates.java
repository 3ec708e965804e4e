package dev.tidemark.wire;

import com.fasterxml.jackson.annotation.*;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.tidemark.api.*;
import dev.tidemark.core.protocol.*;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.status.Memory;
import io.netty.buffer.*;
import java.lang.management.ManagementFactory;
import java.lang.reflect.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;
import tools.jackson.core.*;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.*;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.*;
import tools.jackson.dataformat.cbor.*;

/** Throwaway: CPU, garbage and bytes of each candidate codec, for four kinds of message. */
public class CodecCandidates {
  public record Ask(String collection, List<SliceId> views, SearchRequest search, long timeoutMs) {}
  public record Found(String node, SliceId views, long digest, List<byte[]> found) {}
  public record Reply(List<Found> parts, int backlog) {}
  public record Append(String collection, long writer, long sequence, long change, ShardSet shards, byte[] rows) {}
  public record Turn(long position, long term, List<Append> appends) {}
  record Candidate(Function<Object, byte[]> write, Function<byte[], Object> read) {}

  static CBORMapper.Builder plain(boolean tags, boolean arrays) {
    return Cbor.MAPPER.rebuild().annotationIntrospector(new NopAnnotationIntrospector() {
      public JsonFormat.Value findFormat(MapperConfig<?> c, Annotated a) {
        return arrays && a instanceof AnnotatedClass k && k.getRawType().isRecord() ? JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY) : null;
      }
      public JsonInclude.Value findPropertyInclusion(MapperConfig<?> c, Annotated a) {
        return arrays || a instanceof AnnotatedClass ? JsonInclude.Value.empty() : JsonInclude.Value.construct(JsonInclude.Include.NON_DEFAULT, null);
      }
      PropertyName tag(Annotated a) {
        if (tags && a instanceof AnnotatedMethod m && m.getDeclaringClass().isRecord() && m.getParameterCount() == 0) {
          var all = m.getDeclaringClass().getRecordComponents();
          for (int i = 0; i < all.length; i++) if (all[i].getName().equals(m.getName())) return PropertyName.construct("" + (char) ('A' + i));
        }
        return null;
      }
      public PropertyName findNameForSerialization(MapperConfig<?> c, Annotated a) { return tag(a); }
    });
  }
  static Candidate jackson(ObjectMapper m, Class<?> t) {
    var w = m.writerFor(t); var r = m.readerFor(t);
    return new Candidate(w::writeValueAsBytes, b -> r.readValue(b));
  }
  static final class Proto {
    final int kind; Proto[] parts; Components components; Object[] defaults; final Object zero;
    static final Map<Type, Proto> ALL = new HashMap<>();
    static Proto of(Type t) { return ALL.containsKey(t) ? ALL.get(t) : new Proto(t); }
    Proto(Type t) {
      ALL.put(t, this);
      Class<?> c = (Class<?>) (t instanceof ParameterizedType p ? p.getRawType() : t);
      kind = c.isRecord() ? 6 : List.of(long.class, int.class, boolean.class, String.class, byte[].class, List.class).indexOf(c);
      zero = c.isPrimitive() ? Array.get(Array.newInstance(c, 1), 0) : kind == 5 ? List.of() : c == Map.class ? Map.of() : null;
      if (kind == 5) parts = new Proto[] {of(((ParameterizedType) t).getActualTypeArguments()[0])};
      if (kind == 6) {
        components = Components.of(c);
        var all = c.getRecordComponents();
        parts = Stream.of(all).map(x -> of(x.getGenericType())).toArray(Proto[]::new);
        defaults = IntStream.range(0, all.length).mapToObj(i -> all[i].getAnnotatedType().getAnnotations().length > 0 ? null : parts[i].zero).toArray();
      }
    }
    void write(int n, Object v, CodedOutputStream o) throws Exception {
      switch (kind) {
        case 0 -> { if ((Long) v != 0) o.writeSInt64(n, (Long) v); }
        case 1 -> { if ((Integer) v != 0) o.writeSInt32(n, (Integer) v); }
        case 2 -> { if ((Boolean) v) o.writeBool(n, true); }
        case 3 -> o.writeString(n, (String) v);
        case 4 -> o.writeByteArray(n, (byte[]) v);
        case 5 -> { for (Object x : (List<?>) v) parts[0].write(n, x, o); }
        case 6 -> { o.writeTag(n, 3); Object[] vs = components.split(v); for (int i = 0; i < vs.length; i++) if (vs[i] != null) parts[i].write(i + 1, vs[i], o); o.writeTag(n, 4); }
        default -> { if (v instanceof String s) o.writeString(n, s); }
      }
    }
    @SuppressWarnings("unchecked")
    Object read(Object before, CodedInputStream in) throws Exception {
      return switch (kind) {
        case 0 -> in.readSInt64(); case 1 -> in.readSInt32(); case 2 -> in.readBool(); case 4 -> in.readByteArray();
        case 5 -> { List<Object> l = before instanceof ArrayList<?> ? (List<Object>) before : new ArrayList<>(); l.add(parts[0].read(null, in)); yield l; }
        case 6 -> { Object[] vs = defaults.clone(); for (int t; ((t = in.readTag()) & 7) != 4; ) { int i = (t >>> 3) - 1; vs[i] = parts[i].read(vs[i], in); } yield components.join(vs); }
        default -> in.readString();
      };
    }
  }
  static Candidate make(String name, Class<?> t) {
    switch (name) {
      case "positional": { var c = Positional.of(t); ByteBuf b = Unpooled.buffer(1 << 16);
        return new Candidate(v -> { c.write(v, b.clear()); return ByteBufUtil.getBytes(b); }, c::fromBytes); }
      case "cbor-0.5.0": return jackson(Cbor.MAPPER, t);
      case "cbor-names": return jackson(plain(false, false).build(), t);
      case "cbor-tags": return jackson(plain(true, false).build(), t);
      case "cbor-arrays": return jackson(plain(false, true).build(), t);
      case "protobuf": { Proto p = Proto.of(t); byte[] b = new byte[1 << 16];
        return new Candidate(v -> { try { var o = CodedOutputStream.newInstance(b); p.write(1, v, o); return Arrays.copyOf(b, o.getTotalBytesWritten()); } catch (Exception e) { throw new RuntimeException(e); } },
          x -> { try { var in = CodedInputStream.newInstance(x); in.readTag(); return p.read(null, in); } catch (Exception e) { throw new RuntimeException(e); } }); }
      case "fory": { var f = org.apache.fory.Fory.builder().withXlang(false).withCompatible(true).requireClassRegistration(false).build();
        for (Class<?> c : ALL) f.register(c);
        return new Candidate(f::serialize, f::deserialize); }
      default: { var k = new com.esotericsoftware.kryo.Kryo(); k.setRegistrationRequired(false); for (Class<?> c : ALL) k.register(c);
        var o = new com.esotericsoftware.kryo.io.Output(1 << 16);
        return new Candidate(v -> { o.reset(); k.writeObject(o, v); return o.toBytes(); }, b -> k.readObject(new com.esotericsoftware.kryo.io.Input(b), t)); }
    }
  }
  static final List<Class<?>> ALL = List.of(Ask.class, Found.class, Reply.class, Append.class, Turn.class, SliceId.class, ShardSet.class, SearchRequest.class, Filter.class, FromPeer.Report.class, Session.class, Memory.class, ReplicaReport.class, ReplicaReport.Pin.class);
  static volatile Object sink;

  public static void main(String[] args) {
    var slice = new SliceId(ShardSet.range(0, 16), 91_234);
    var pin = new ReplicaReport.Pin(700, 91_234);
    List<Object> values = List.of(
      new Ask("shop-0421", List.of(slice), Json.REPLIES.readValue("{\"text\":\"oak table\",\"filter\":[{\"field\":\"brand\",\"eq\":\"acme\"}],\"facets\":[\"brand\"]}", SearchRequest.class), 4_990),
      new Reply(List.of(new Found("node-17", slice, 0x1234567890abcdefL, List.of(new byte[1500]))), 2),
      new FromPeer.Report(new Session(3, 41), 88_000, 87_000, new Memory(1 << 30, 1 << 29, 1 << 20, 0, 4096, 0, 0),
        IntStream.range(0, 4).mapToObj(i -> new ReplicaReport("shop-042" + i, List.of(slice, slice), List.of(), List.of(), List.of(), 0, 4096, 0, 0, List.of(), pin, List.of(pin), List.of(), List.of())).toList(), List.of(), 1200, null, false, false),
      new Turn(5_000_000, 3, IntStream.range(0, 60).mapToObj(i -> new Append("shop-04" + i, 0x1234567890abcdefL + i, 70_000 + i, 90_000 + i, ShardSet.of(i % 16), new byte[97])).toList()));
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long began = threads.getCurrentThreadCpuTime();
    List<Candidate> cs = values.stream().map(v -> make(args[0], v.getClass())).toList();
    for (int i = 0; i < 4; i++) sink = cs.get(i).read.apply(cs.get(i).write.apply(values.get(i)));
    String line = "| " + args[0] + " |", first = " " + (threads.getCurrentThreadCpuTime() - began) / 1_000_000 + " |";
    double[] best = {1e9, 1e9, 1e9, 1e9}; long[] garbage = new long[4];
    for (int round = 0; round < 14; round++) for (int i = 0; i < 4; i++) {
      int n = i == 3 ? 3_000 : 30_000;
      long cpu = threads.getCurrentThreadCpuTime(), heap = threads.getCurrentThreadAllocatedBytes();
      for (int k = 0; k < n; k++) sink = cs.get(i).read.apply(cs.get(i).write.apply(values.get(i)));
      best[i] = Math.min(best[i], (threads.getCurrentThreadCpuTime() - cpu) / 1e3 / n); garbage[i] = (threads.getCurrentThreadAllocatedBytes() - heap) / n;
    }
    for (int i = 0; i < 4; i++) line += " %.1f / %.1f / %d |".formatted(best[i], garbage[i] / 1e3, cs.get(i).write.apply(values.get(i)).length);
    System.out.println(line + first);
  }
}
