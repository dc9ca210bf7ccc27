package io.lockstep.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.runtime.Message;
import io.lockstep.runtime.memory.LargeArrays;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Exchanges messages between two releases whose classes have different names and members. */
class SchemaEvolutionTest {
    enum OldState {
        UP,
        SUSPECT,
        DOWN
    }

    record OldPosition(long term, long index) {}

    record OldReport(List<OldPosition> positions, String note, int retries, OldState state, byte[] payload)
            implements Message {}

    enum NewState {
        PAUSED,
        STOPPED,
        UP
    }

    record NewPosition(long index, byte[] digest, long epoch) {}

    record NewReport(byte[] payload, long sentAt, NewState state, List<NewPosition> positions) implements Message {}

    record NewProbe(String text) implements Message {}

    private static final Codec<Message> OLD_CODEC = createCodec("""
            1 @OldReport
            """);

    private static final Codec<Message> NEW_CODEC = createCodec("""
            1 @NewReport
                List<NewPosition> positions
                removed String note
                removed int retries
                NewState state
                byte[] payload
                long sentAt
            2 @NewPosition
                long epoch
                long index
            3 @NewState
                UP
                removed SUSPECT
                STOPPED
            4 @NewProbe
            """);

    private static final byte[] PAYLOAD = {1, 2};

    @Test
    void newReleaseReadsOldMessage() {
        Message sent = new OldReport(List.of(new OldPosition(3, 900)), "note", 500, OldState.DOWN, PAYLOAD);

        assertThat(NEW_CODEC.decode(OLD_CODEC.encode(sent)))
                .usingRecursiveComparison()
                .isEqualTo(new NewReport(PAYLOAD, 0, NewState.STOPPED, List.of(new NewPosition(900, null, 3))));
    }

    @Test
    void oldReleaseReadsNewMessage() {
        List<NewPosition> positions = List.of(new NewPosition(900, new byte[200], 3), new NewPosition(901, null, 4));

        assertThat(OLD_CODEC.decode(NEW_CODEC.encode(new NewReport(PAYLOAD, 77, NewState.UP, positions))))
                .usingRecursiveComparison()
                .isEqualTo(new OldReport(
                        List.of(new OldPosition(3, 900), new OldPosition(4, 901)), null, 0, OldState.UP, PAYLOAD));
    }

    @Test
    void oldReleaseSkipsTheAttachmentOfAnAddedField() {
        byte[] digest = new byte[LargeArrays.MIN_BYTES];
        byte[] payload = new byte[LargeArrays.MIN_BYTES];
        List<byte[]> attachments = new ArrayList<>();
        ByteWriter output = new ByteWriter();
        output.setAttachments(attachments);
        NEW_CODEC.write(output, new NewReport(payload, 0, NewState.UP, List.of(new NewPosition(1, digest, 1))));

        ByteReader input = new ByteReader(output.toByteArray());
        input.setAttachments(attachments);

        assertThat(((OldReport) OLD_CODEC.read(input)).payload()).isSameAs(payload);
    }

    @Test
    void oldReleaseContinuesAfterAnUnknownTypeOrConstant() {
        ByteWriter output = new ByteWriter();
        NEW_CODEC.write(output, new NewProbe("x".repeat(300)));
        NEW_CODEC.write(output, new NewReport(PAYLOAD, 0, NewState.PAUSED, List.of()));
        NEW_CODEC.write(output, new NewReport(PAYLOAD, 0, NewState.UP, List.of()));

        ByteReader input = new ByteReader(output.toByteArray());
        assertThatThrownBy(() -> OLD_CODEC.read(input))
                .isInstanceOf(UnknownTypeException.class)
                .hasMessageContaining("type id 4");
        assertThatThrownBy(() -> OLD_CODEC.read(input))
                .isInstanceOf(UnknownTypeException.class)
                .hasMessageContaining("no constant with the number 3");
        assertThat(((OldReport) OLD_CODEC.read(input)).state()).isEqualTo(OldState.UP);
    }

    @Test
    void refusesAFieldThatOnlyTheClassHasRenamed() {
        Codec<Message> codec = createCodec("""
                4 @NewProbe
                    String message
                """);

        assertThatThrownBy(() -> codec.encode(new NewProbe("")))
                .hasMessageContaining("has no member message: rename it");
    }

    @Test
    void refusesADuplicateTypeId() {
        assertThatThrownBy(() -> createCodec("4 @NewProbe\n4 @NewReport")).hasMessage("type id 4 is listed twice");
    }

    @Test
    void refusesALaterEncodingVersion() {
        byte[] bytes = NEW_CODEC.encode(new NewProbe(""));
        bytes[0]++;

        assertThatThrownBy(() -> NEW_CODEC.decode(bytes)).hasMessageContaining("encoding version 3");
    }

    private static Codec<Message> createCodec(String schemaText) {
        return Codec.of(
                Message.class,
                new Schema(Schema.parseTypes(schemaText.replace("@", SchemaEvolutionTest.class.getName() + "$"))));
    }
}
