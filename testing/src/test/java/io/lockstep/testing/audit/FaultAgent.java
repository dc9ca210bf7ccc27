package io.lockstep.testing.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Bytes;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.protocol.stream.Frame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that damages changes inside running nodes, so that the product needs no switch for that. It edits the first
 * argument of one method per {@link Site}, if those bytes contain a text from {@link #formatTrigger}.
 */
public final class FaultAgent {
    /** Rebuilds read the same rows again, and must not be damaged. */
    private static final long FAULT_DURATION_NANOS = 1_000_000_000;

    private static final Map<String, Long> FIRST_NANOS_BY_TRIGGER = new ConcurrentHashMap<>();

    enum Site {
        SHARD_STREAM("io/lockstep/projector/input/CutChanges", "addEntry"),
        PROJECTOR("io/lockstep/projector/output/OutputLog", "addFrame"),
        FRAME("io/lockstep/protocol/stream/Subscription", "offerFrame"),
        VIEW_WRITER("io/lockstep/view/table/IndexTables", "addFrame");

        final String className;
        final String methodName;

        Site(String className, String methodName) {
            this.className = className;
            this.methodName = methodName;
        }
    }

    enum Kind {
        ALTERED,
        LOST,
        REPEATED
    }

    /** Whether a fault hits the first process that meets it, or all. */
    enum Scope {
        ONE,
        ALL
    }

    private static Path claimDirectory = Path.of("");

    private FaultAgent() {}

    /** Returns a text whose change gets the fault. {@code number} tells equal faults apart. */
    static String formatTrigger(Site site, Kind kind, Scope scope, int number) {
        return "<%s %s %s %d>".formatted(site, kind, scope, number);
    }

    /** Returns the JVM option for nodes that share {@code directory}. */
    static String createJvmOption(Path directory) throws IOException {
        var manifest = new Manifest();
        Attributes attributes = manifest.getMainAttributes();
        attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.putValue("Premain-Class", FaultAgent.class.getName());
        attributes.put(
                Attributes.Name.CLASS_PATH,
                FaultAgent.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toString());
        Path jar = directory.resolve("agent.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return "-javaagent:" + jar + "=" + directory;
    }

    public static void premain(String directory, Instrumentation instrumentation) {
        claimDirectory = Path.of(directory);
        Site[] sites = Site.values();
        instrumentation.addTransformer(new ClassFileTransformer() {
            @Override
            public byte @Nullable [] transform(
                    ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
                for (Site site : sites) {
                    if (site.className.equals(name)) {
                        return instrumentClass(site, bytes);
                    }
                }
                return null;
            }
        });
    }

    public static Frame edit(Frame frame, String site) {
        return new Frame(frame.firstCut(), frame.cut(), frame.part(), frame.isLast(), edit(frame.payload(), site));
    }

    public static byte[] edit(byte[] bytes, String site) {
        String text = new String(bytes, ISO_8859_1);
        int start = text.lastIndexOf("<" + site + " ");
        if (start < 0) {
            return bytes;
        }
        String trigger = text.substring(start + 1, text.indexOf('>', start));
        String[] words = trigger.split(" ", -1);
        long firstNanos = FIRST_NANOS_BY_TRIGGER.computeIfAbsent(
                trigger,
                _ -> System.nanoTime()
                        - (Scope.valueOf(words[2]) == Scope.ALL || tryClaim(trigger) ? 0 : FAULT_DURATION_NANOS));
        if (System.nanoTime() - firstNanos >= FAULT_DURATION_NANOS) {
            return bytes;
        }
        int changesStart = Site.valueOf(site) == Site.SHARD_STREAM ? new RowChangeCursor(bytes).nextOffset() : 0;
        return switch (Kind.valueOf(words[1])) {
            case ALTERED -> text.replace("<" + trigger, "[" + trigger).getBytes(ISO_8859_1);
            case LOST -> Arrays.copyOf(bytes, changesStart);
            case REPEATED -> Bytes.concat(bytes, Arrays.copyOfRange(bytes, changesStart, bytes.length));
        };
    }

    private static boolean tryClaim(String trigger) {
        try {
            Files.createFile(claimDirectory.resolve(trigger));
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] instrumentClass(Site site, byte[] classBytes) {
        ClassDesc type = site == Site.SHARD_STREAM || site == Site.PROJECTOR
                ? ConstantDescs.CD_byte.arrayType()
                : ClassDesc.of("io.lockstep.protocol.stream.Frame");
        CodeTransform editArgument = new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                code.aload(1)
                        .loadConstant(site.name())
                        .invokestatic(
                                ClassDesc.of(FaultAgent.class.getName()),
                                "edit",
                                MethodTypeDesc.of(type, type, ConstantDescs.CD_String))
                        .astore(1);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
        ClassFile files = ClassFile.of();
        return files.transformClass(
                files.parse(classBytes),
                ClassTransform.transformingMethodBodies(
                        method -> method.methodName().equalsString(site.methodName), editArgument));
    }
}
