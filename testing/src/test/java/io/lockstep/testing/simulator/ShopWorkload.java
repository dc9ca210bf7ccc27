package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.ClientHistory.SessionState;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The state that the clients of one run share, and the source of their random operations. */
final class ShopWorkload {
    private static final int RECENT_ID_COUNT = 3;
    private static final long MISSING_PRODUCT_ID = -1;

    /** Enough rows under one key to split the chunks of a view and the nodes of an operator's state. */
    private static final int BULK_ORDER_COUNT = 150;

    final SimulatedCluster cluster;
    final FaultSchedule faults;
    final CheckCounts checks = new CheckCounts();
    final ClientHistory history = new ClientHistory();
    final LogObserver log = new LogObserver();
    final List<ShopRelation> views = new ArrayList<>(ShopRelation.VIEWS);

    /** Views whose creation was acknowledged and that nobody has tried to drop. */
    final Set<String> existingViewNames = new HashSet<>(Lists.transform(views, ShopRelation::name));

    SessionState lastWriterSession;
    PositionVector acknowledgedPositions;
    boolean buildStarted;
    boolean stopped;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final double bulkOrderProbability;
    private final List<Long> productIds = new ArrayList<>();
    private final List<Long> orderIds = new ArrayList<>();
    private long nextWriteId = ShopModel.CUSTOMER_COUNT;

    ShopWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.simulation();
        this.random = simulation.random();
        this.faults = new FaultSchedule(cluster);
        this.bulkOrderProbability = simulation.drawElement(List.of(0.0, 0.0, 0.0, 0.03));
        this.lastWriterSession = createEmptySession();
        this.acknowledgedPositions = lastWriterSession.written();
        simulation.network().setInterceptor(log);
    }

    static void checkSuccessOrTransientError(Response response, Object request) {
        checkState(
                response.isSuccess() || response.isTransientError(),
                "unexpected error %s (%s) for %s",
                response.sqlState(),
                response.message(),
                request);
    }

    void createSchema() {

        List<String> statements = new ArrayList<>(ShopModel.CREATE_TABLES);
        for (ShopRelation view : ShopRelation.VIEWS) {
            statements.add(view.formatCreateView());
            if (simulation.drawBoolean(0.7)) {
                statements.add(view.formatCreateIndex());
            }
        }
        for (String sql : statements) {
            Response response = cluster.executeAndWait(simulation.drawElement(cluster.nodeIds()), sql);
            checkState(response.isSuccess(), "DDL failed without any fault: %s for %s", response, sql);
        }
    }

    SessionState createEmptySession() {
        PositionVector zero = PositionVector.createUniform(cluster.shardCount(), 0);
        return new SessionState("", zero, zero);
    }

    /** Ids are shared before their insert commits, so other clients race with it. */
    ShopWrite drawWrite() {
        long writeId = nextWriteId++;
        int kind = random.nextInt(10);
        if (kind == 0 || productIds.isEmpty()) {
            productIds.add(writeId);
            return ShopWrite.createProduct(writeId, drawPrice());
        }
        if (kind <= 5 || orderIds.isEmpty()) {
            orderIds.add(writeId);
            return ShopWrite.createOrder(
                    writeId,
                    simulation.drawBoolean(0.03) ? MISSING_PRODUCT_ID : drawId(productIds),
                    random.nextInt(1, 5),
                    simulation.drawBoolean(bulkOrderProbability) ? BULK_ORDER_COUNT : 1);
        }
        return switch (kind) {
            case 6 -> ShopWrite.incrementQuantity(writeId, drawId(orderIds));
            case 7 -> ShopWrite.deleteOrder(writeId, drawId(orderIds));
            default -> ShopWrite.changePrice(writeId, drawId(productIds), drawPrice());
        };
    }

    /** Returns an order of the product that {@code write} created, or null for any other write. */
    ShopWrite createFollowUpOrder(ShopWrite write) {
        return productIds.contains(write.writeId())
                ? ShopWrite.createOrder(nextWriteId++, write.writeId(), 1, 1)
                : null;
    }

    ShopQuery drawQuery(List<ShopRelation> relations) {
        return simulation.drawBoolean(0.2)
                ? new ShopQuery(simulation.drawElement(relations), null)
                : drawKeyedQuery(relations);
    }

    ShopQuery drawKeyedQuery(List<ShopRelation> relations) {
        ShopRelation relation = simulation.drawElement(relations);
        long key = switch (relation.keyColumn()) {
            case "product_id" -> drawId(productIds);
            case "price" -> drawPrice();
            default -> random.nextInt(ShopModel.CUSTOMER_COUNT);
        };
        return new ShopQuery(relation, key);
    }

    private long drawPrice() {
        return random.nextInt(1, ShopModel.MAX_PRICE + 1);
    }

    private long drawId(List<Long> ids) {
        int firstIndex = random.nextBoolean() ? 0 : Math.max(0, ids.size() - RECENT_ID_COUNT);
        return ids.isEmpty() ? 0 : ids.get(random.nextInt(firstIndex, ids.size()));
    }
}
