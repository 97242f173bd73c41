package throng.index.estimate;
public final class P { public static double p(String n,double d){return Double.parseDouble(System.getProperty(n,""+d));} }
