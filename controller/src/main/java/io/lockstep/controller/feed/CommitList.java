package io.lockstep.controller.feed;

import io.lockstep.controller.feed.FeedMessage.Commit;
import io.lockstep.protocol.cluster.PrepareStatus;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.List;
import java.util.function.Consumer;

/** {@link Commit}s as a sequence of varints. */
public record CommitList(byte[] bytes) {
    public static CommitList of(List<Commit> commits) {
        ByteWriter output = new ByteWriter();
        commits.forEach(commit -> writeCommit(output, commit));
        return new CommitList(output.toByteArray());
    }

    public static void writeCommit(ByteWriter output, Commit commit) {
        output.writeVarInt(commit.shardId());
        output.writeVarLong(commit.term());
        output.writeVarLong(commit.index());
        output.writeVarLong(commit.bulkEntryCount());
        output.writeVarLong(commit.catalogVersion());
        commit.prepares().write(output);
    }

    public void forEach(Consumer<Commit> action) {
        ByteReader input = new ByteReader(bytes);
        while (input.hasRemaining()) {
            action.accept(new Commit(
                    input.readVarInt(),
                    input.readVarLong(),
                    input.readVarLong(),
                    input.readVarLong(),
                    input.readVarLong(),
                    PrepareStatus.read(input)));
        }
    }
}
